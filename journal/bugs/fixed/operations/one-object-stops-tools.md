# One failing object stopped `export`, `fsck` and `resume`

Found by the tools tester, a model.

**Symptom.** With 500 for one head there was no export, and fsck named nothing. One damaged head kept `resume --store --all` from
resuming any.

**Cause.** A timeout could not be told from an outage, and `Pauses` threw at the first failure.

**Fix.** A GET of an absent name in the same shard tells them apart: at half the timeout for a read
(`OrgledgerException.isLimitedToKey`), and after 30 s for fsck. An export with such a timeout keeps its checkpoint, so that
`--resume` still completes it once the object is readable.

**Cost.** One GET for each slow read. That resume repeats everything after the checkpoint.

**Test.** `RestoreProcedureTest.exportsTheOtherOrganizationsWhileOneObjectFails`,
`BucketCheckerTest.namesEachObjectWhoseGetsFail`, `ResumeCommandTest.resumesTheOthersIfOneOrganizationIsDamaged`
