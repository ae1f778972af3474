# A false suspicion prefetched every key

**Found by** a review of the test history, by a model: its test had been replaced by one on a busy machine.

**Symptom.** After a short pause of a holder, an idle successor read all 1,000 hinted keys, although the holder was saving writes again.

**Cause.** The cancellation was lost when prefetches became a state of the takeover.

**Fix.** A `saved` answer from the suspect cancels the prefetches that have not started. Fewer than 20 keys are read.

**Cost.** If the suspect then dies, its keys are read after the seal, unless new hints arrive. A successor that forwards no write to the suspect cancels nothing.

**Test.** `PrefetchScenarioTest.cancelsRemainingReadsOnceSuspectSavesWrites`, which failed before.
