# Timers stopped on keys whose checkpoint was abandoned

**Found by** the tester of the memory fixes, a model. It was a regression of [checkpoints without pages](../state/failing-checkpoints-stop-other-keys.md).

**How it showed.** Page puts got 500, and 14 keys saved 3 MB each. None of their jobs ran, although small writes were saved.

**Cause.** A key accepts only small writes after a failed checkpoint, but the check before each firing asked for a large one.

**Fix.** For such a key, that check asks for a small write. The firing's exact size is checked when it runs.

**Cost.** A timer with a large write still waits for the checkpoint, and its command runs on each retry. No change of format or protocol.

**Test.** `HeapAccountingTest.firesTheTimersOfKeysWhoseCheckpointsWereAbandoned`.
