# A disputed time ran jobs early, and reached invoices and webhooks

The jump was a known issue, from the fault tester, a model. The client tester, a model, found the last three symptoms.

**Symptoms**, on real processes:

- The clocks of holder and store jumped two days ahead for 20 s, and a job ran a day early. So it did at a replica that started in the jump.
- A replica started while the store was ahead. Its invoices had that time as `created_at`.
- There, a job's cancellation was stored with that time, and the job later billed the cancelled runs.
- There, a collection's first attempt was stored 10 hours late, so `collect` resent it after 25 hours: two charges.
- After a stop, a replica whose clock was 20 s slow refused edits of jobs that both clocks showed as due.

**Cause.** `ExecutionClock` had to choose one time from readings that fit two histories. Only timers, and commands that found or set one, allowed for the other.

**Fix.** The clock reports the earliest and the latest possible time. They differ in two cases:

| Case | Ends when |
| --- | --- |
| Both clocks jumped against the monotonic clock (`JumpFilter`) | They return, or the jump has lasted for a minute |
| They have disagreed since the start, and neither is behind the cluster's clock | They agree, or a peer confirms one |

Timers fire by the earliest. If the two are over a minute apart, no outbox attempt starts, no delay restarts, and a write whose command reads the time gets `unavailable`.
That replaces the [tracking of timers](bug-edit-with-store-ahead.md), which missed every other use of the time.
Commands accept an uncertainty of up to a minute, so that a host that drifts keeps serving.

A peer confirms a time through the object `clock`, whose writer records its time if its own two clocks agree. Only an update between two of the
replica's readings counts, since any other may be from before a stop. A replica whose clocks disagree waits 3 minutes before it writes, so it does not displace that peer.

A starting replica sees no jump. For a minute, its timers therefore stop 3 minutes after a third time in that object, which follows steps with a period of one minute.

| Attempt | Result |
| --- | --- |
| Timers wait 10 s after a jump | Covered only shorter jumps. It also slowed the simulator, which skips time by moving the wall clocks. Such a skip is now reported as elapsed time (`Scheduler.getSkippedMillis`) |
| Run a command at each possible time, and refuse it if it uses a due timer or only some runs reject it | Built, and passed 600 seeds. It left the cancellation and `created_at` wrong |
| Start outbox attempts at the earliest time | If that clock is the wrong one, its correction ages the entry and parks it |
| Restart delays at the earliest time | The same; seed 564 left a webhook undelivered |
| Also dispute the time for a minute after a start that the object `clock` does not explain | Built. After an ordinary stop of 10 minutes, a real replica refused invoices for 60 s. That is far more common than a start within a jump, so it was withdrawn |

**Cost.** After a real step of both clocks by over a minute, invoices, job writes and webhooks wait for a minute, and so do the timers that the step made due.
After a stop of all replicas for over 3 minutes, the timers that became due in it wait for a minute. A replica that starts with either clock over a minute ahead has those
refusals for about a minute beside a correct peer, and otherwise until the clock is corrected. That includes a wall clock that is ahead, where the store's time used to be taken.
The object `clock` has two more fields; `0ae465f` does not read it.

**What no fix can do.**

- A jump that has lasted has the readings of a correction. Any finite wait follows some jump, and an infinite one never follows a correction.
- With no peer, a wall clock at the cluster's time and a store a day later are the readings of a store that is ahead, and of a wall clock that stopped with the replicas.
  Any time given to a command is wrong in one history, so only the refusal is right in both. `ignoresStoreThatIsAheadAtTheStart` shows the refusal's cause as an expected failure.
- A replica that starts during a jump has the readings of one that starts after a stop. Its commands and webhooks use the jumped time, unless they too wait after every
  stop of all replicas, as in the last attempt above. `disputesJumpOfBothClocksThatPrecedesTheStart` is an expected failure.

**Tests.** `ClockStepScenarioTest.firesNoTimerEarlyDuringBriefJumpOfAllClocks`, `StartupClockTest`, `ClockStepTest`, `ExecutionClockTest`, `ClusterClockTest`.
