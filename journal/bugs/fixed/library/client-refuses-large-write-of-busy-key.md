# The Java client refused a large write of a key with a small backlog

**Found by** an independent tester, a model, on real processes. The [send windows](../../../decisions/http/send-windows.md) had caused it.

**Symptom.** With 29 of 128 MB pending, 1.5 MB of it for one key, a write of 200 KB to that key got `overloaded` at once.

**Cause.** The key's share was its number of waiting calls times the size of the new one.

**Fix.** `WaitingCalls` sums the sizes for each key.

**Test.** `RetriedOverloadScenarioTest.savesLargeWriteOfKeyWhoseBacklogIsWithinItsShare` failed without the fix.
