# Without the permission to delete, an erasure stayed pending

- **Found by** the tools tester, a model.
- **Symptom.** The replica started and served, and an erasure never completed.
- **Cause.** The start-up probe deleted its object without waiting for the result.
- **Fix.** It waits, and refuses the start with `cannot delete …` and the store's error.
- **Cost.** One more round trip in each start of a writing process.
- **Test.** `BucketTest.refusesCredentialsThatCannotDelete`.
