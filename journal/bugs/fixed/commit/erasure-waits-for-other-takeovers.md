# An erasure waited for the takeover of every other key in a sealed log

**Found by** a developer, a model. After [the first fix](large-log-delays-erasure.md), the case with 110,000 keys took 108 to 117 s of its 120 s, and 156 s on shared cores.

**Cause.** A log was trimmed only if its recovery had stalled, so the erasure waited for its retirement. Of one run's 104 s, 30 s were the delay of idle keys on a busy successor, and the rest were takeovers at about 1,500 a second.

**Fix.** The recoverer trims a log 15 s after it learns that an erasure waits for it, however the takeovers advance. The erased key may be the last to be offered, so its holder
sends its saved acquire with `awaited_log_ids`. That is the evidence that rule 9 already needed. Keys with due timers are still offered during the copy. The case takes 29 s.

**Rejected on paper.** Without the idle keys' delay, the time would still grow with the log and the load. Trimming at once would add a copy to the busiest seconds of a recovery.

**Cost.** While erasures keep arriving, a recovery copies its remaining records about every 25 s, and then repeats their offers. Each erased key's name goes to every member once more every 6 s.

**Not covered.** No log is trimmed while a 0ae465f replica runs, or while its recovery waits for memory.

**Test.** `SlowRecoveryErasureTest`.
