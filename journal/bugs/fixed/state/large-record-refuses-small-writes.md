# One large transaction got other keys' small writes refused (X5)

**Found by** the pressure tester, a model.

**How it showed.** While one client replaced two values of 4 MB, a third of the other organizations' events got `overloaded`. No fault was needed.

**Cause.** Large records shared the limit of the unarchived ones, and admission compared only the bytes that were already pending. One record counted 40 MB, against a limit of 35 MB.

**Fix.** Large records have a limit of their own, which is checked once the record's size is known. It refuses only writes that need such a record, and delays timers.
The key that holds most does not count against another key's first record, so one stalled key cannot use the limit up.

**Cost.** Each limit is a sixth of the work limit, and one record can exceed it. All of it is reserved in the memory budget.

**Tests.** `LargeRecordIsolationScenarioTest.savesSmallWriteWhileAnotherKeyReplacesLargeValues` and `savesLargeWriteWhileRecordOfAnotherKeyExceedsLimit`.
