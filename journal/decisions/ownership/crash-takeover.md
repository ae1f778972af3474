# A crash takeover near its floor

## Problem

Targets for the p99 of writes to the lost keys in the first second: 0.4 s after a kill on one machine and 0.5 s at 400 replicas, 1.5 s after a pause,
and 3 s after the loss of a third of 400, with at most 50,000 store requests a second. At 4a442b3 a kill took 416 to 477 ms on one machine, and a third 5.6 s in the simulator.

Temporary counters in the simulator gave each slow write's head read, offer, head put and answer, with the speeds of its successor and its recoverer.
All figures are simulated unless marked, one run for each seed.

## Floors

**Round trips.** Rule 3 needs the sealed root, then the head put, and rule 1 a commit: three after the seal. The head, the indexes and the earlier records can be read before it.
A kill had six, and seven for a key with request ids, because hints were sent only for forwards that were 500 ms old. Now a refused connection sends them, and the ids are read during the head put.
The three trips and the wait for the commit's turn take about 125 ms at p50 and 220 ms at p99. A kill is sealed after 130 ms. A pause is sealed after 1.15 to 1.45 s, by the phase
of a ping, so its floor is 1.3 to 1.6 s, and only a shorter seal wait could keep every pause under 1.5 s.

**CPU of a survivor**, in ms of the median core, when 133 of 400 are lost:

| Work | Once | Each second |
| --- | ---: | ---: |
| 562 writes a second with shared frames, commits and pings | | 200 |
| 187 takeovers a second, each a head read and a head put | | 375 |
| 2,500 offers in 133 messages | 85 | |
| For each log that it recovers: 5,000 offers in 267 messages | 175 | |

The machine at p99 is 1.8 times slower, and so just saturated. With one log it needs 0.5 s for the one-time work, which starts after seals and log reads of 0.5 to 1 s. The floor is
about 1.5 s, if nothing else runs. Forwards and pings to dead members, gossip and repeated offers add about 0.4 s of the median core.

**Store requests.** 50,000 writes a second go to lost keys, nearly each to another one. Head puts and commits alone are 54,000 a second, with the head reads 102,000, and with request ids 150,000.
**So 50,000 a second can be met only by delaying writes**, while a round needs a head put for each key.

## What each change gains

First-second p99 in seconds after the loss of a third, from `simulate --deploy N --restarts 0 --faults third`. Each row adds to the one before. From the fifth row on, the load ended 6 s after the fault.

| Change | 100 replicas, seeds 1 to 3 | 400 replicas, seed 1 |
| --- | --- | --- |
| 4a442b3 | 5.66; 3.67; 3.81 | |
| List a log in one event, not 20 | 5.65; 3.62; 3.86 | |
| Offer to 64 successors in an event, not one | 4.81; 2.76; 3.10 | |
| Prefetches and queued offers are takeover states; waiting for an offer holds no slot | 5.23; 2.81; 3.38 | |
| Hints on a refusal; the short seal wait also for a member that refused before it became a neighbor | 3.76; 2.92; 2.54 | 6.59 |
| **Start eight takeovers in each pass through the event queue** | 1.96; 1.84; 1.71 | 4.19 |
| **Replicas of a cold start connect in advance** | | 2.66 |
| Resume takeovers in the order of their requests | 1.76; 1.53; 1.45 | |
| No pace for offers, and one recoverer for a log | 1.96; 1.54; 1.48 | |
| The client's linger by the number of sealed logs | 2.08; 1.60; 1.59 | 2.57 |

- **The event queue was the cause.** 192 takeovers are 0.7 s of work on a slow core. Each of a recoverer's steps, and each commit, waited behind them, and 266 successors waited for the
  recoverer. c3e1efa had limited that with adaptive slots. Starting a few keys and queueing the next start behind the other events needs no estimate.
- **A run of five dead members on the ring** left the middle one to a challenge, 2 s later. That is 1.2% of the lost logs, so it set the p99.
- **Handshakes were 70% of a recoverer's work.** A fleet that has been deployed has the connections already, from its standbys, so this gain applies only to one that started cold, as the simulated one does.
- Idle keys already waited for free CPU. They now also wait while any request's takeover is queued.

With `--deploy 400 --faults crash,pause,third`, whose third is another set of machines:

| Commit, seed, restarts before | Kill | Pause | A third: p99; slowest; writes over 1 s |
| --- | --- | --- | --- |
| 0647ba1, 1, 1 | 0.37 s | 1.64 s | 5.6 s; 17 s; 92,000 |
| 439beed, 1, 0 | 0.28 s | 1.45 s | 1.98 s; 2.8 s; 31,000 |
| c681ab6, 2, 1 | 0.31 s | 1.41 s | 2.02 s; 4.8 s; 28,000 |

The last run peaked at 132,000 store requests a second, which **misses that target**. The pause's round trips did not change, so its gain is probably the phase of a ping. At 40 and 100 replicas six pauses took 1.29 to 1.55 s, two of them over 1.5 s.

## Rejected

| Option, at 100 replicas | Gain | Cost |
| --- | --- | --- |
| 77 head reads a second on each survivor, for the target rate | Peak from 33,300 to 14,100 requests a second; the target's share is 12,500 | First-second p99 from 1.97 to 2.66 s. Later writes queue: p99 of all from 0.86 to 8.6 s, and 139,000 over 1 s instead of 4,100 |
| Hedge a crash takeover's puts at once, as in a handoff | 15 to 37 ms for a kill (40 replicas), 23 to 33 ms for a pause | 105 to 190 ms for a third, and 9% more puts |

The first was a delay before `RoundReader.readHead`, and the second drops the test of the cause in `RoundStarter`. Keeping heads in the log would save the head read, but
puts kilobytes for each key into every log, and still misses the rate; it was not built.

## Deleting the modes

One at a time, at 100 replicas. In the second case one replica with 500 keys is seven times slower than the median for 10 s, by a temporary change of the `pause` fault.

| Step | A third: p99, seeds 1 to 3 | One slow replica: slowest write, seeds 1 and 2 |
| --- | --- | --- |
| No mass recovery: the linger is 2 ms for each sealed log | 2.08; 1.60; 1.59 s | 1.4; 2.1 s |
| No client linger after a silence | 2.08; 1.60; 1.59 s | 4.3; 8.9 s |
| No linger toward a slow peer | 2.08; 1.60; 1.58 s | 1,848 and 375 writes failed |
| The bypass, the client's hints and the relay limit at every size | 2.08; 1.64; 1.58 s | 12.9; 16.0 s |
| Both lingers restored, at 2 ms a member up to 200 ms | 1.99; 1.68; 1.62 s, after a pause | 1.8; 5.7 s |
| **3 ms a member up to 250 ms** | 1.97 s for seed 1 | 1.7; 1.7 s |

The loss of a third did not need those two lingers, and they were nearly deleted for that reason. All three are now one function of a member count, so small fleets and every
simulator seed run the code of large ones. A windowed channel for each peer might replace them; it was not built.

## Size

Lines are counted by `wc -l`, code lines are those that are no import, package, comment or blank line, and constants match `static final (int|long|double|Backoff)`.
For c3e1efa the files are `RecentJoins` and, of `ownership`: `Custody`, `DrainSchedule`, `HandoffCredits`, `HandoffSender`, `KeyLister`, `LogRecovery`, `MovePacer`, `OfferQueue`, `Owner`,
`RecordLookups`, `Recoverer`, `ReplicaContext`, `Takeover`, `TakeoverPrefetches`, `TakeoverSlots` and `ViewStability`. Since then they are the package `transfer`.

| | c3e1efa | 4a442b3 | With this entry |
| --- | ---: | ---: | ---: |
| Lines | 2,869 | 2,998 | 2,841 |
| Code lines | 2,108 | 2,146 | 2,035 |
| Constants | 74 | 40 | 40 |
| Mechanisms that regulate a move | 26 | 17 | 16 |
| Modes by fleet size | 2 | 2 | 0 |

The margin in lines is small, and depends on the boundary: `Owner` also had code that is now in `key`, `VacantKeys` (66 code lines) is a new feature, and `Standby` (65) is in `membership`.

The 26 are the 14 limiters, seven routes and five guards of c3e1efa. The 16 are the slots, the keys per event, the pace, its slow start, deadlines, batches, repeated proposals, the timeout of a grant,
repeated offers, delayed acknowledgements, the recoverer's window, the wait for offers above eight sealed logs, prefetches, the limit on hints under overload, the standby, and a joiner's requests with the end of its join.
Since 4a442b3 the slow start and the keys per event are new, and the recoverers' ranks, the pace of offers and the cancellation of prefetches are gone. So are the separate memory bounds of offers, prefetches and
cold keys, which the memory budget and the admission controller replace. The architecture tests exempt no class of these packages.

## Real processes

Eight replicas, 16,000 keys and 1,000 writes a second over HTTP, on a busy machine. No write failed, only killed replicas were sealed, a final write to every key succeeded, and all totals were exact.

| `bench --scenario` | Slowest write | Attempts answered `unavailable` or `unknown` |
| --- | --- | --- |
| `kill-in-moves` | 0.76 s | 0 |
| `replace-quarter --replica-flag=--max-view-delay-ms=5000` | 0.24 s | 0 |
| `cold-start` | 11.2 s, of which the start took 6 s | 1,177 |

The one-machine targets are not measured. With other work on the machine, four kills had a p99 of 0.79 to 1.51 s, and three at 4a442b3 0.53 to 2.62 s. The load differed too much between runs to compare them.

On 100 machines, with only the first six rows of the changes and without the short seal wait, a third took 10.4 s at p99 and 2.0 s at p50. Ten of 13 emulators passed 90% busy, one stayed saturated for over 20 s, and all store timeouts named
it or one other. The simulated store has no such limit, and its keys have no request ids. So the peak rate matters wherever the store is near its capacity.

## Wrong guesses

- That the deleted record lookups had caused the regression. They stayed deleted.
- That the listing's slices delayed the recoverer. By itself that change gained nothing.
- That takeovers which waited for offers blocked others by holding slots. Freeing the slots made the p99 slightly worse, until the event queue was bounded.
