# Loads of failing pages held the memory of other keys' reads

- **Found by** the tester of the [failing object fix](../store/failing-object-holds-slots.md), a model.
- **Symptom.** While GETs of 40 values of 4 MB got no response, 7 of 8 reads of healthy values got 503.
- **Cause.** Retries kept their reservations in the account of all page loads. Expired calls stayed in its queue, and still sent a GET.
- **Fix.** The load of a failing key moves to a separate account. A load that waits for memory checks, each second and at its grant, whether it is abandoned
  or belongs in the other account. All 8 reads succeed.
- **Rejected.** One such account for all page stores leaked when a seal ended a read without a takeover (seed 35220788, `releasesRetryMemoryOfScanWhenLogIsSealed`).
- **Cost.** Each first attempt holds shared memory until it fails, for 3 s or more, and again once its key's failure is 10 s old. Failing keys wait for each other.
- **Test.** `FailingObjectScenarioTest.readsLargeValuesWhilePagesOfOtherKeysFail`.
