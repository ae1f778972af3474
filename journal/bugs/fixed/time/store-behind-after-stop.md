# After a stop, commands got the time of a store that was behind

Found by the clock tester, a model. Fixed by [the time as an interval](../../../decisions/time/clocks.md): beyond the maximum skew, the invoice is refused.

**Symptom.** All replicas were stopped for three days. One started while the store's clock was a day behind, and saved an invoice whose `created_at` was a day early.

**Cause.** Those are also the readings of a wall clock that is a day ahead after a stop of two days, so `ExecutionClock` used the store's time.
The journal called that unavoidable, since a fault test must accept a job at a replica whose wall clock is ahead. But that test has no stop: there, the store's time equals the cluster's.

**Failed attempt (1d70f74e, undone).** At its first reading of the object `clock`, a replica compares the store's time with the object's last update. If they are over 5 minutes apart, a store that is over a minute behind
the wall clock makes the time [disputed](../../open/brief-clock-jump-runs-jobs.md). A writer whose clocks disagree does not record the store's time, so a restart does not end the dispute,
until the cluster's clock follows the store's after one to two days.

On real processes, that invoice got 503, and the right `created_at` after the correction. But a tester, a model, kept the store 90 s behind and ran rolling deploys without any stop.
From the second or third deploy on, every invoice and job write got 503, and webhooks stopped. With that skew, the cluster's steady time stood for the last update.
It loses up to 3 minutes at each change of writer, so each new replica assumed a stop, and no peer could confirm a clock. That is far more common than the bug.

The tester's idea was not tried: store the writer's reading of the store's clock at each update, unless its time is disputed.

**What the attempt left open.** In execution 1, the store is right and the wall clock is 10 minutes ahead. In execution 2, the wall clock is right and the store is 10 minutes behind.

- If the object `clock` does not exist, both give a replica the same inputs. That fault test requires it to accept a job with the store's time in 1, which is wrong in 2.
- So they do if 1 is a restart, and 2 follows a stop of 10 minutes. A refusal would be right in both, and takes only the removal of the comparison above. It was rejected:
  every restart of a host whose clock is a minute fast would stop its invoices, to cover a store whose clock stood still for just as long as the replicas.

**Test.** `StartupClockTest.refusesInvoiceUntilTheClockOfTheStoreIsCorrected`.
