# `resume` ignored a misspelled `--except`

Found by the tools tester, a model.

**Symptom.** `--except a,b` resumed both, with exit code 0.

**Cause.** The value was only compared with paused names.

**Fix.** Each value must name an organization, which is checked before any write. Commas are not split, since names may have them.

**Cost.** One read for each value.

**Test.** `ResumeCommandTest.resumesNothingWithAWrongFlag`
