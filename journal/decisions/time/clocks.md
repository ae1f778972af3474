# The time is an interval, and request ids expire by a third clock

This is the current design of clocks. It supersedes [the choice between two clocks](../../bugs/fixed/time/wrong-holder-clock.md) and its amendments, and
takes over [the cluster's clock](../../bugs/fixed/time/clock-jump-expires-ids.md). [Delays after a step](clock-steps.md) still hold.

## Problem

A replica has two clocks: its host's, and the store's `Date` header. `ExecutionClock` chose one by four booleans, the object `clock` and a peer's confirmation.
Each further bug added a rule, and two faults remained, because the same readings fit two histories:

| Readings at a start | History 1 | History 2 | Result |
| --- | --- | --- | --- |
| The store is a day behind the host | The store is wrong | The host is wrong | [An invoice's `created_at` was a day early](../../bugs/fixed/time/store-behind-after-stop.md), and a new daily job billed a run from before its creation |
| The store is a day ahead | The store is wrong | The host's clock stopped with the replicas | [A job's invoice could be a day early](../../bugs/fixed/time/wrong-clock-at-startup.md), and from a minute of skew all invoice writes were refused |

Model testers showed both on real processes. The simulator could not: `RunningReplica` wired the peer and cluster clocks outside `EngineFactory`, and no fault moved the store's clock alone.

## Options

| Option | Verdict |
| --- | --- |
| A further rule for a start after a stop | Built in 1d70f74e and undone: with the store 90 s behind, rolling deploys stopped all invoices |
| Always the store's clock | Its jump runs the jobs of the whole fleet early. The mutant `time-of-the-store-is-trusted` fires a timer 111 s early in seed 39 |
| The earlier clock, without a bound | A clock that is behind gives a new job past runs. The mutant `skew-has-no-bound` stores a time that is an hour early in seed 5 |
| The cluster's clock | It cannot tell a jump of both clocks from a stop of all replicas, so jobs would be a day late after each stop |
| A majority of the peers' clocks | Added later, beside the interval: see [the vote](#the-vote) |
| The interval between both clocks, with a bound | Chosen. It needs no guess |

## Design

`TimeSource` returns the host's time while the clocks are within 5 s, and otherwise the interval between them. If one clock is right, the interval contains the true time.

| Use | Takes | Because |
| --- | --- | --- |
| A timer's due time, a command's time, a backoff | The start | Nothing runs early |
| An outbox entry's age | The end, to stop sending; the start, to park | No resend leaves the receiver's window, and one clock parks nothing |
| The start of a relative timer, and the restart of a delay | The end | The correction of a clock that was behind would shorten the delay |
| An erasure's times, the urgency of an offer | The end | The erasure has happened by then; an early offer is harmless |
| A request's timestamp | The nearest time of the interval | It is outside the window only if it is so at every time |
| A rejection by a command that read the time | Both ends | If the run at the end does not reject, the answer is `unavailable` |
| The `webhook-timestamp` | The two clocks in turn | The receiver accepts every second attempt |

Above `--max-clock-skew`, timers and outbox attempts wait, and a write is `unavailable` if it reads the time, erases a key, or has a timestamp outside the window. Events and transactions go on.
The default is 15 minutes.

Three facts still need state. The store's last date advances with the monotonic clock during an outage. After a gap of 10 s between readings the time is unbounded until a new date, for at most 10 s, since
a pause looks like a jump of both local clocks. For a minute after a jump, a timestamp that was in the window before it gets `unavailable`.

### The vote

The interval alone [stopped all jobs beside a wrong store](../../bugs/fixed/time/wrong-store-clock-stops-jobs.md). `ClockVote` first narrowed it to the time of a majority. That [ran jobs early](../../bugs/fixed/time/hosts-outvote-corrected-store.md) if the time was the later one,
and [stored early times](../../bugs/fixed/time/slow-hosts-outvote-corrected-store.md) if it was the earlier one: a wrong step has the same readings as a correction. The vote now only widens the interval, when the host and the store agree and the peers object.

A time is *steady* if the store has confirmed it within 2.5 s, and only monotonic time has been added since. Each ack has its sender's host time while that is steady, and whether it disputes the store.
The votes are the host, the store, the replica's own steady time, and the peers that have answered within 3 s.

| Fault | Result |
| --- | --- |
| Hosts step, or the store steps | The interval between the host and the store applies |
| A host and the store jump together | If half of the votes object, the interval extends to the steady time. A replica that starts in the jump needs one peer more |
| The store drifts, or is wrong when all replicas start | No time is steady, so the interval applies |

| Option | Verdict |
| --- | --- |
| A plain majority of the hosts' clocks | Hosts share a machine or a time server. The mutant `unconfirmed-hosts-object-to-the-store` stops a replica whose clocks are right |
| Acks carry the skew, which no delay falsifies | On paper: a peer that has not seen the store's step yet would confirm the wrong store |
| Any peer can object to a host and a store that agree | On paper: acks that wait in an overloaded replica look like slow clocks. Only a peer that itself disputes the store, or that has the replica's steady time, objects |

**Wrong guess.** The first version still fired early in fleets of two and three. The replica that had jumped with the store reported a precise clock, so its correct peers gave it their keys, and left it without a vote against it.
A clock is now precise only while it is steady.

`ServerClock` also returned the host's own time for a slow response that did not contradict it. That made a host that was 8 s ahead steady, after which it outvoted the store. Such a response now gives no date.

**Cost.** An ack has 7 to 9 more bytes. A host that is corrected together with the store refuses timed writes until most peers are corrected too.

### Keys move to precise clocks

Each ack says whether its sender is healthy and within 2.5 s of the store. A replica that has been over 5 s off for 5 s seals its log if at least half of its answering peers say so, and rejoins when
its skew is within 2.5 s or those peers are gone. The 5 s exceed the 3 s in which an idle peer sees a step of the store's clock.

One precise peer, as in the trials of [the health check](../membership/health.md), was rejected on paper: if the store and one host had the same error, that host would get the keys of all its neighbors.
The bit is set only at feature level 3, so during a rolling upgrade a skewed replica keeps its keys.

### The cluster's clock

Dropping a request id is irreversible, and must survive a jump of both clocks, so expiry has a third clock: the object `clock`. Each replica reads it once a minute. One that finds it unchanged adds its
monotonic time, at most 3 minutes and never past the store's clock. The object follows a step of the store's clock only once that has lasted for a whole window, 24 hours or 35 days. Ids are stamped with the latest of the
three clocks and expire by the earliest. Nothing else reads that object now, and its field `agreed_millis` is reserved. A replica of 0.2.0 then gets no confirmation from a peer, which matters only while its own clocks disagree.

## What each part gains

| Part | Without it |
| --- | --- |
| The start of the interval | `timers-use-the-later-clock` fires a timer 5.2 s early in seed 21 |
| The bound | The error of a stored time is that of the wrong clock |
| The move of keys | A host that is a day off stops the jobs and invoices of its keys. With it, a timer that is due 10 s after the jump fires within a second of its time |
| The wiring in `EngineFactory`, two faults and `ClockAudit` | No seed had a wrong store clock or a skew between 5 s and an hour, except by a sum of jumps. Seeds 1 to 1,000 pass |

## Cost

- Jobs are late and stored times early by a clock's lag, and beyond the bound the replica refuses.
- Near 5 s of skew, the jitter of the date moves the time between the two clocks. A hysteresis would be one more state; nothing depends on a monotonic time.
- If most clocks are wrong by the same amount, [timers follow them](../../bugs/open/brief-clock-jump-runs-jobs.md).

## Wrong guesses

- **Every use takes the start.** Delays did too in the first draft. A host that stepped back 10 minutes would then restart a delay, and its correction fire the timer early.
- **Checking both ends of the interval suffices for a timestamp.** A seed of another branch rejected a current event for good, and was not replayed. With the host 50 days behind and the store 50 days ahead, that is what the check at both ends does.
- **The ledger's own tolerance could stay at one minute.** It discards a collection's first attempt time that lies in the future. A settlement on a holder whose store was 3 minutes behind therefore lost that time, and the next `collect` was rejected with `confirmation_required` (2 of about 1,000 seeds). The tolerance now exceeds the default skew bound; `CollectionClockSkewTest` has both sides.
- **A time that is early does no harm to an edit.** Seed 81005392 undid a job's change of zone on a holder that was 142 s behind. That restored a run from the job's cancelled period, and issued its invoice. Within the skew bound, the time of a job's edit is now at least that of its previous edit (`JobClockSkewTest`). A new job can still get a run that is up to the skew in the past.
- **The store's last date could serve as the start during an outage**, with no extrapolation. On paper, correct clocks would then store times that are minutes early.

**Tests.** `TimeSourceTest`, `ClockStepTest`, `ClockStepScenarioTest`, `ClockVoteScenarioTest`, `StartupClockTest`, `ClusterClockTest`, and the mutants `clocks/`.
