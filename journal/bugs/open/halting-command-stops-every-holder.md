# A command that halts the JVM stops every holder (open)

**Found by** the library tester, a model. One request that calls `Runtime.halt` stopped 4 of 4 replicas, and left no quarantine item.

**Cause.** A halt leaves no time to store an entry, and clients, peers and timers repeat the run at each successor.

## Failed attempts

Each traced the runs after a takeover from a sealed log: they waited until the root listed them. After a further exit, the next holder reran the listed ones in eight groups,
until an exit had a single suspect.

| Rule for a single suspect | Replicas stopped | Why it was not kept |
| --- | --- | --- |
| Refuse that submission after one exit | 2 of 4 | Two kills leave the same bucket. They failed a correct write on real processes, and in all four cases of `FleetChangeScenarioTest.recoversLogWhenOneSideFailsAtEachStep` |
| Two exits of one key and operation confirm each other | Not recorded | Faults alone quarantined a correct command in seed 63 |
| Two exits with the same input | 3 of 4; 3 or 4 of 8 under load | Three seals in turn still quarantined a correct input, in 2 of about 9,600 seeds, which breaks promise 5 |

The last one passed 30 pairs of kills, 0.1 to 2 s apart, with no failed write. It added 683 lines, and one commit to every failover: the median p99 of 12 kills rose from 320 to 370 ms.
It did not cover queries of absent keys, outbox completions or request hashes.

From outside, a halt is a kill. So any rule that stops a command after n exits also stops a correct one after n crashes at those moments. Crashes are common here, and the ledger's commands do not halt, so promise 5 was kept.

**A fourth attempt kept the current run in a mapped file**, which outlives the process. The next process on that host stored an unfinished run as a provisional entry, and two of those quarantine it.
Only a kill within the run itself then looks like a halt. Four replicas, each with its own directory and an immediate restart, had one timer that halts (one run each):

| Build | Exits in 45 s | Afterwards |
| --- | --- | --- |
| Unchanged | 38 | The exits continued |
| Prototype | 4, within 2.2 s | The operation was quarantined |

It ends the crash loop, but every replica still stopped, since a key moves faster than a JVM starts. It needs a directory that survives a restart, which replicas otherwise do not, and a write to a mapped file can
block the protocol thread on a busy disk (not measured). The prototype had one engine and no cleanup, and was not kept. It remains the best option found for an application that accepts those costs.

**Test.** `HaltingCommandTest.costsAtMostTwoHolders`, an expected failure.
