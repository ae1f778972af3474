# Member states, and one scheduler for moving keys

## Problem

At c3e1efa the handoff p99 was 293 ms on 100 machines, against a steady p99 of 152 to 156 ms, and 737 ms on 400. A trace of every write on 100 machines
put the slow ones on the restarting machine's core. Below 70% busy at most 0.05% of its writes took over 300 ms; at 80 to 90%, 1.2%; above 90%, 6%.
It had three causes: requests that reached a cold joiner by a wrong guess, the first second of a drain, and a join that ran too hot for slow machines.

Moving a key was regulated by 14 limiters, its records could arrive by seven routes, and two modes (large fleet, mass recovery) switched many of them.

## Prototypes

On 100 one-core machines, two runs each, bracketed p99:

| Variant | p99, ms |
| --- | --- |
| c3e1efa | 281; 313 |
| Only a slower drain and join; the slowest writes got worse | 344; 241 |
| Succession: a standby inherits all keys of one drain | 220; 231 |
| A 4 s standby, correct routing during a join, a 12 s drain and a 30 s join | 192; 196 |

The last row was built, with mechanisms in place of its constants.

## What each step gains

`simulate --deploy 100 --seed 1 --restarts 12 --faults crash,pause,third`, one run each. Steady p99 was 138 to 140 ms. With about 650 bracketed writes, their p99 is
set by six writes, so `handoff` (over 100,000 writes) is the steadier figure.

| Build | `handoff` p99 | Bracketed p99 | Slowest | Over 300 ms; over 1 s | Joiner's core | Exit | First-second p99: crash; pause; a third |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (1f1aecb) | 195 ms | 226 ms | 1.9 s | 202; 20 | 80 to 85% | 3.7 s | 0.35; 1.36; 3.8 s |
| The scheduler alone, with the old guesses | 168 ms | 187 ms | 2.5 s | 348; 146 | 100% for 1 s, then 61% | 4.7 s | 0.34; 1.61; 3.6 s |
| Also the states and the standby | 161 ms | 172 ms | 0.5 s | 18; 0 | 61% | 10.8 s | 0.40; 1.59; 3.0 s |

The scheduler alone made the far tail worse, as pacing alone had on real machines: it had dropped the rule that spread a joiner's first connections, and only
the standby replaces that. A drain now takes longer because the draining replica forwards the requests of the keys that it has handed off, which leaves it less free CPU.

The pause looks slower, but one pause is one sample of the phase of a 200 ms ping. With 30 replicas and another seed it was 1.42 s before and 1.43 s after.

## At 400 simulated replicas

`simulate --deploy 400 --seed 1 --faults crash,pause,third`, one run each. The second row had four restarts and the others one, so only the slowest write of the deploy is shown.

| Build | Deploy: slowest | Crash: p99; writes over 1 s | Pause: p99; seals | A third: p99; slowest; writes over 1 s |
| --- | --- | --- | --- | --- |
| Before (1f1aecb) | 429 ms | 0.38 s; 26 | 1.52 s; 1 | 4.5 s; 14 s; 122,000 |
| dea4730 | 283 ms | 0.40 s; 55 | 1.75 s; 2 | 5.2 s; 20 s; 148,000 |
| Also a paced standby and recoverer (0647ba1) | 253 ms | 0.37 s; 0 | 1.64 s; 1 | 5.6 s; 17 s; 92,000 |

At dea4730 a standby's 399 handshakes in 3 s kept its core over 90% busy, and a recoverer that offered to 399 successors at once was sealed as slow. Both now go one peer at a time.

**The loss of a third has a worse p99 than before.** The probable cause is the deleted lookup: a takeover whose recoverer is slow now waits 3 s and then reads
a whole index on a saturated core. That was not isolated. The slowest machines stay saturated for over 15 s in all three builds.

## On 100 machines

[Performance](../../measurements/releases-0.1-and-0.2.md) has the figures of dea4730. Its first run showed two things that the simulator had not:

- **All 18 handoff writes over 750 ms were sent as a standby became a joiner.** Most were for keys that had just been drained to an earlier joiner. Their route did not hold them
  and forwarded them to the target, whose cold JVM read a head for the first time. Two functions are not enough when moves overlap, so `findNextHop` follows the
  key's path (37aca09).
- **A join at 61% busy had a p99 of 200 to 208 ms**, against 173 to 177 ms at its end, with under 115 moves a second. A target of 50% was tried only in the simulator: the `handoff` p99 went from
  161 to 158 ms, a join from 25 to 34 s, and the drain followed its deadline.

One more `rolling-restart`, on another 100 machines, had `findNextHop` and a target of 50%:

| | dea4730, 60% | With `findNextHop`, 50% |
| --- | --- | --- |
| Bracketed p99; steady p99; their ratio | 204.8; 152.6 ms; 1.34 | 192.5; 147.5 ms; 1.31 |
| `handoff` p99; its ratio | 193.5 ms; 1.27 | 183.3 ms; 1.24 |
| Slowest write; `handoff` writes over 750 ms | 1.11 s; 18 | 1.07 s; 12 |
| Of those, for a key that the new joiner later took | 14 | 0 |
| Median exit; median join | 7.6; 37 s | 12.6; 81 s, and the last joins outlasted the run |

**The target stays at 60%.** 50% doubles a join and puts most drains on their deadline, for a gain that one run cannot tell from noise, and it still misses 1.3.

**`findNextHop` removed the case that it was written for, but not the peak.** All 12 writes were again sent as a standby became a joiner, and that second is still the joiner's only
hot one (80% busy, 95% at the 90th percentile). All 12 were for keys that the previous process on that same machine had drained to an earlier joiner,
so the new joiner ranks between their route and their holder, and `findNextHop` passes through it. That is read from the code, not traced.
The next thing to change is the CPU that a joiner needs in that second.

## What was deleted

The rules were deleted in those two steps, not one at a time, so their separate effects are not known.

| Deleted | What covers its case |
| --- | --- |
| Credits, their groups, borrowed permits, four causes of pacing by timer lag, a second bucket for overdue drains | Batches, slots, and one rate that follows the CPU |
| The drain schedule, its window of 384 moves, and the spread of a join's proposals | Deadlines; the standby's connections |
| Adaptive takeover slots, and separate bounds for urgent and background offers | 192 slots, by priority |
| The recoverer's rate, its window for each mode, and acknowledgements that were delayed only in a mass recovery | Offers always leave in bulk, and successors pace themselves |
| Record lookups | The offer, or after 3 s a read of the log. A key whose successor changes is offered again with its records |
| The settle time after a join | A successor ignores an idle key that is no longer its own; a recoverer stops when it is outranked |
| Large-fleet limits on prefetches | Prefetches are paced like other work |
| Guessing the previous owner for 20 or 60 s, its exception for cold starts, and forwarding to a key's proposer | `findRoute` |
| A joiner's withdrawal, a rejoin delay by fleet size, and waiting out a mass recovery | Every new log starts as a standby |

Eleven mechanisms remain: the slots, the pace, deadlines, batches, repeated proposals, the timeout of a grant, repeated offers, delayed acknowledgements, the recoverers' ranks,
the wait for offers above eight sealed logs, and prefetches. The standby and the end of a join are two more.

| | c3e1efa | dea4730 |
| --- | --- | --- |
| Named numeric constants | 74 | 38 |
| Lines without imports, comments and blanks | 2,108 | 2,086 |
| All lines | 2,869 | 2,893 |

So the code is not smaller: constructors that list their collaborators took what the deleted rules freed.

## Choices

- **CPU time, not timer lag, as the signal.** Lag appears only near saturation, where writes are already slow. The kernel handles packets outside the process,
  so the machine's load counts too. On a shared machine that is over 60% busy, joins therefore run at the minimum of 40 keys a second.
- **Holders push.** A joiner that pulled would know exactly when it is done, but misplaced keys need the push anyway. The end of a join is instead guessed from 2 s
  without a proposal; an early guess costs a hop and a head read for each remaining key.
- **A listing gives `STANDBY`.** A marker object could have carried the state, at a put and a delete for each start. In exchange, a new replica must hear from a peer
  before it is ready, and a fleet that starts cold waits 1 s for that.
- **A cold start is "no more have joined than are starting".** It needs no message and no timer. Of replicas that start together, at least half skip the standby; the rest join as usual. [Sealed logs now count too](fleet-restart.md).
- **A drain ends in `LEAVING`.** Otherwise every first attempt for its keys would still go to it when it exits.

## Wrong guesses

- That the scheduler could land before the states. Proposals are now sent late, so a successor that got a request first read the head only to forward it.
- That a takeover should wait for its offer until 3 s after the seal. After a mass failure the first recoverer of a log may itself be dead, and one takeover in a scenario gave up too early. The wait now starts with the takeover.
- That a recoverer could put a key without a successor back in its queue. A fuzzed member with log id 0 turned that into an endless loop.

## Found by a review

The scenarios give the successor a load of 90%, so that its pace is the minimum.

- **A sealed log's idle keys had no deadline.** Every erasure waits for the log's retirement, and 8,000 keys at 40 a second missed its 2 minutes.
  They are now due 30 to 60 s after their offer. With a third of 30 simulated replicas lost, seeds 2 to 4 had a first-second p99 of 2.0, 4.1 and 2.3 s
  before, and 2.3, 4.2 and 2.5 s after; the two builds also differ in other commits. Deadlines from 0 to 60 s gave 2.5 s for seed 2.
- **A drain of 30,000 keys to one successor missed its 20 s.** The successor queues 8,192, and the other proposals were repeated with the drain's last deadline.
  A drain now has at most 4,096 keys proposed. A queue of twice the size passed too, but only moves the limit.
- **A CPU load of NaN** would have stopped joins for good. It was not observed; such a sample is now ignored.
- A wrong guess: that a join which fills the successor's queue blocks a drain. The drain's 5,000 keys moved in time.
- **Repeated pauses in `simulate --deploy`** had a p99 of 4 s, against 1.4 s for the first. They all hit one replica, which after a stall asks its monitors for
  3 s more for the next 5 s, and so was not sealed. On different replicas, three pauses give 1.4, 1.6 and 1.4 s.

## Open

- Deploys continue in [deploy-latency.md](deploy-latency.md), which changes the routing and lowers the pace to 50%.
- Crashes, the remaining modes and the size of the code continue in [crash-takeover.md](crash-takeover.md).
