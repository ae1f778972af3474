# Timers and outbox entries at their documented limits were rejected

Found by the client tester, a model. A timer input of 8 MiB, and ids of 1,024 bytes in a namespace, got `limit_exceeded`.

**Cause.** The limits counted the timer's record and the namespace's qualifier.

**Fix.** Such an input gets its own entry, as that of a failed timer does, and the qualifier is not counted.

**Cost.** A holder of 0ae465f cannot fire an item whose qualified id exceeds 1,024 bytes.

**Test.** `ScheduledLimitsTest`.
