# fsck reported a neighboring cluster as corrupt

Found by the tools tester, a model.

**Symptom.** A cluster at `prod/quarantine-2027` gave `corrupt` findings in `prod`.

**Cause.** The names of two single objects were listed as prefixes.

**Fix.** They are read by name.

**Cost.** None.

**Test.** `FsckCommandTest.ignoresClustersWhosePrefixStartsWithTheNameOfAnObject`
