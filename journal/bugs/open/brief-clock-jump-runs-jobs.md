# A disputed time ran jobs early, and reached invoices and webhooks

Only a jump of the store's clock and most replicas' is open: correct peers [outvote a smaller one](../../decisions/time/clocks.md#the-vote). [The time as an interval](../../decisions/time/clocks.md) has replaced the disputes below, and settles the second row of the last table.

The jump was a known issue, from the fault tester, a model. It stays open. The client tester, a model, found the last three symptoms.

**Proof for that jump.** Let a design run a due job within a time D of a correction of both clocks; without some D, a corrected cluster would never bill. Let both clocks instead jump wrongly by the same amount, and return after D.
Until then the holder reads the same wall clock, monotonic clock, `Date` and objects, so it runs the job, early. Peers do not help: in the first execution, their clocks are the ones that are still wrong.

**Symptoms**, on real processes:

- The clocks of holder and store jumped two days ahead for 20 s, and a job ran a day early. So it did at a replica that started in the jump.
- A replica started while the store was ahead. Its invoices had that time as `created_at`.
- There, a job's cancellation was stored with that time, and the job later billed the cancelled runs.
- There, a collection's first attempt was stored 10 hours late, so `collect` resent it after 25 hours: two charges.
- After a stop, a replica whose clock was 20 s slow refused edits of jobs that both clocks showed as due.

**Cause.** `ExecutionClock` had to choose one time from readings that fit two histories. Only timers, and commands that found or set one, allowed for the other.

**Fix**, for all symptoms but the first. The time is disputed while the store has been over a minute ahead of the wall clock since the start, the wall clock is not
behind the cluster's, and no peer has confirmed either. Then timers fire by the wall clock, no outbox attempt starts, no delay restarts, and a write whose command
reads the time gets `unavailable`. That replaces the [tracking of timers](../fixed/time/edit-with-store-ahead.md), which missed every other use of the time.
Commands accept an uncertainty of up to a minute, so that a host that drifts keeps serving.

A peer confirms a time through the object `clock`, whose writer records its time if its own two clocks agree. Only an update between two of the
replica's readings counts, since any other may be from before a stop. A replica whose clocks disagree waits 3 minutes before it writes, so it does not displace that peer.

**The hold after a jump of both clocks was built and undone.** In e0a0b151, such a jump counted only once it had lasted for a minute. Until then, timers fired by the
earlier time, and a jump of over a minute disputed the time. That passed `firesNoTimerEarlyDuringBriefJumpOfAllClocks` for jumps of 5 and 55 s. It was undone for two reasons:

- A jump of 5 s cannot be told from a step that must take effect within 3 s: for those 3 s, their readings are the same. Two fault tests step both clocks,
  and expect writes after 2 s and runs after 3 s. They failed.
- The hold refused invoices for a minute after every real step, and delayed job writes and webhooks as long.

| Other attempt | Result |
| --- | --- |
| Timers wait 10 s after a jump | Covered only shorter jumps. It also slowed the simulator, which skips time by moving the wall clocks |
| For a minute after a start, timers stop 3 minutes after a slower time in the object `clock` | In e0a0b151, undone with the hold. After every stop of all replicas for over 3 minutes, overdue timers waited for a minute |
| Also dispute the time for a minute after a start that the object `clock` does not explain | Built. After an ordinary stop of 10 minutes, a real replica refused invoices for 60 s. That is far more common than a start within a jump, so it was withdrawn |
| Also dispute the time if the wall clock is the one ahead at the start | In e0a0b151, undone. A fault test starts a replica whose wall clock is 10 minutes ahead, and its job must be accepted |
| Run a command at each possible time, and refuse it if it uses a due timer or only some runs reject it | Built, and passed 600 seeds. It left the cancellation and `created_at` wrong |
| Start outbox attempts at the earliest time | If that clock is the wrong one, its correction ages the entry and parks it |
| Restart delays at the earliest time | The same; seed 564 left a webhook undelivered |

**Cost.** A replica that starts with the store over a minute ahead has those refusals for about a minute beside a correct peer, and otherwise until the clock is corrected.
That includes a wall clock that is behind by less than a stop of all replicas. The object `clock` has one more field; `0ae465f` does not read it.

**What no fix can do.** A replica's inputs are its wall clock, its monotonic clock, the store's `Date` and the bucket. In each row, both executions give it the same inputs, with no peer running.

| Inputs | Execution 1 | Execution 2 | Consequence |
| --- | --- | --- | --- |
| Both clocks step 30 days ahead, and stay there for 4 s | They were slow, and are now right. A fault test requires the runs by then | They were right, and return after 5 s | The runs of 1 are early in 2. With any other deadline, 2 returns just after it. `firesNoTimerEarlyDuringBriefJumpOfAllClocks` |
| At the start, the wall clock is at the cluster's time T, and the store at T plus a day | It is T, and the store is ahead | A day has passed, and the wall clock stopped with the replicas | Any time given to a command is wrong in one, so only the refusal is right in both. `ignoresStoreThatIsAheadAtTheStart` |

The tests named there are expected failures. In the second row, a job that is due at T runs, so that one wrong clock does not stop the billing. Its time is right in both executions,
but its invoice's `created_at` is a day early in the second. Holding the job would avoid that, so this part is a choice.

This list once had a store that is behind by less than a stop. That proof was not sound, but [the attempted fix failed](../fixed/time/store-behind-after-stop.md).

**Tests.** `StartupClockTest`, `ClockStepTest`, `ExecutionClockTest`, `ClusterClockTest`.
