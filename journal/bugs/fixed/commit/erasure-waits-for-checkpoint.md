# An erasure waited for a checkpoint of the erased content

**Found by** the core tester, a model. A checkpoint was rewriting most leaves of a 240 MB organization when it was erased. With 100 ms added to each store request, the erasure took 145 s instead of at most 120.

**Cause.** The erasure's checkpoint waited for the running one, which went on storing the erased tree. Placeholders had made each of its batches slower.

**Fix.** That checkpoint fails in place of its next batch. The following one has no tree, and is never stopped, so frequent erasures cannot starve checkpoints.

**Rejected.** Abandoning its puts, as for a failing key, would leave some with an unknown outcome just before the erasure's collection.

**Cost.** The key's large writes wait until the erasure's first checkpoint is saved.

**Test.** `ErasureScenarioTest.storesNoFurtherBatchOfRunningCheckpoint`.
