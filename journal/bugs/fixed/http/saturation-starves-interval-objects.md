# A saturated replica starved its own history, and refused writes

**Found by** a developer, a model, with `benchmarks/overload.sh burst --interface client`.

**Symptom.** Three one-core replicas refused 10,000 to 25,000 writes a second with `overloaded` for as long as the clients had a backlog, although the send windows kept their queues short.

**Cause.** With one thread, each step of 256 KB of an interval object waited for a whole pass through the event queue. That is slower than such a replica writes records, so they reached their limit of 33 MB.

**Fix.** `EventLoop.computeInSteps` runs steps after each slice, for half as long as the other work took. The path for one thread is gone.

| One run each | Refusals by the holders, a second | Unarchived records of the three |
| --- | --- | --- |
| Before | 3,000 to 23,000 throughout | 76 to 115 MB |
| One step after each slice | 2,000 to 15,000 throughout | 69 to 96 MB |
| A third of the thread | Up to 7,000, in 6 of 22 s | 25 to 78 MB |

**Cost.** While an object is built, other events of a busy thread wait up to 20 ms longer.

**Test.** `EventLoopTest.computesStepsWithoutWaitingForEachPassThroughEventQueue`.
