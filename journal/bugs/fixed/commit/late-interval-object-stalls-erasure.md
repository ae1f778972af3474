# An interval object between two listings delayed an erasure by over 6 minutes

Found by an independent tester, a model.

**Symptom.** One replica's put of an interval object was slow, and so was the collector's LIST of the members. The erasure completed after 376 s.

**Cause.** The collector chose its garbage from the earlier listing, with the ingested time that the later one had allowed. It deleted the object with the erasure flag and left an older one. The erasure waits for that deletion, which only followed a pass, and without the flag none was due.

**Fix.** The garbage comes from the later listing; only the end markers must precede the listing of the members. The collector also deletes ingested objects in a poll without a pass, from manifests that are at most 40 s old.

**Cost.** At most 16 conditional GETs in 40 s for the cluster.

**Test.** `ArchiveScenarioTest.deletesDuplicatedIntervalObjectInIdleCluster` has the state that the race left: an ingested object, and no due pass.
