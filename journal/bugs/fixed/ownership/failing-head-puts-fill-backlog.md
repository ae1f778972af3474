# Writes behind failing head puts block other keys' large writes (open)

**Found by** a model, as the remainder of [the fix for failing checkpoints](../state/failing-checkpoints-stop-other-keys.md).

**Symptom.** The head puts of 60 organizations failed on a replica with 512 MB, and 14 of them saved a write of 3 MB. Their reservation stayed at 120 MB, and every write of 4 MB to another organization was refused.

**Cause.** A key is known to fail only after the write that starts its checkpoint, so such writes can fill the backlog. They cannot leave the heap, since runs are merged from memory.

**Failed attempt.** Writes that waited only for a failing head put released a third of their reservation. Once they took an eighth of the limit, any key's write above 4 KB first waited for a head put of its own.
That saved the writes of this case. But a tester of the fix, a model, found that it made commoner cases worse, so it was undone:

- One failing organization got 30 of 30 large invoices of others refused, since their input was small. Letting those wait too fixed that, but the healthy key of the original test was then refused again.
- A store outage of 4 s looked like failing heads, and got writes of 6 KB refused that had waited and succeeded before.

**Not tried.** Merges that read the records from the store, so that they can leave the heap.

**Test.** `HeapAccountingTest.servesOtherKeysWhileTheHeadPutsOfManyFail`, an expected failure.
