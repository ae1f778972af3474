# Two keys' failing large records stopped all timers of their holder

Found by an independent tester, a model, on real processes, after the fix for [one such key](large-record-blocks-other-keys.md).

**Symptom.** Two organizations each sent 4 MB, and the puts of their change records failed. A third one's job, webhook and transfer credit did not run for 40 s, until the fault ended.

**Cause.** `Checkpointer.isBackpressured` suspended every firing while no large record could be admitted, whatever the firing would write. That check was the only bound of the records of timer and outbox updates, which the exact check exempted.

**Fix.** The exact check applies to every write, and a refused firing runs again, as after other refusals. Such an update is rarely large: a timer's first failure moves its input to an entry of its own.

**Left.** While the limit is reached, other keys' large writes get 503, and a firing with a large record delays the later ones of its key. [The log then ends](failing-large-record-stops-closed-time.md).

**Tests.** `LargeRecordIsolationScenarioTest.firesTimerWhileRecordsOfTwoOtherKeysExceedLimit` and `delaysLargeRecordOfFailedTimerWhileLimitIsExceeded`.
