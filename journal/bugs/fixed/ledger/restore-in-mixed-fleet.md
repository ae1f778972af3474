# A replica of 0.3.0 charged twice during or after a restore

Found by an independent tester, a model.

**Symptom.** `restore` reported a paid invoice as kept, while a holder of 0.3.0 had reopened it. After a restore and a rollback, a job charged twice, and a rejected debit was applied.

**Cause.** Both releases had version 1 of `org.restore`, and the report comes from the caller's rules. 0.3.0 ignores the job records, and frees the ids of saved rejections.

**Fix.** The command has version 2, which 0.3.0 refuses, and [needs feature level 4](../../../decisions/ledger/restore-to-a-time.md#feature-level).

**Tests.** `RestorationTest.restoreIsRefusedBelowFeatureLevel4`. The refusal by a holder of 0.3.0 was checked on real processes, and has no test.
