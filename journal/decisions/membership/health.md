# Health means serving

## Problem

A replica was removed only when its root stopped advancing. With these faults it still commits, or nobody can seal it, so it stayed ready and kept its keys.

Each row is one run of three replica processes with 1,500 keys, 50 writes/s and a 5 s timeout, on the `s3-standard` emulator and a busy machine. "Before" is 4a442b3.

| Fault of one replica | Before | Not ready after | Writes from 5 s (pauses: 10 s) on |
| --- | --- | --- | --- |
| It loses the shard without its log, and another replica is killed | 225 keys unavailable; ready | 1.4 s | None failed |
| Its store requests take 600 ms more | p99 1.3 s; ready | 3.0 s | p99 124 to 272 ms |
| It is stopped for 450 ms of every 500 | p99 1.4 to 1.5 s; ready | 6.5 s | p99 134 to 145 ms |
| Its own puts of its root get 503 | Sealed after 7.8 s | 3.2 s | None failed |
| 97% of all puts of its root get 503 | 195 of 1,000 writes failed in 20 s; ready | 3.4 s | None failed; 10 did earlier |
| All puts of its root get 503 | Not run | 3.0 s | **A third fail until the fault ends** |

The last row follows from safety rule 2: a release and a seal are both puts of that root.

## Options

Only the last was built.

| Option | Drawback |
| --- | --- |
| More rules in the monitors, for each shard | A monitor sees only the root. It already had three flags and two waits to tell an outage from a fault |
| Gossip each replica's latencies, and compare with the peers' median | A hot tenant raises its holder's latency, so its key would seal one holder after another. [slow-replica.md](slow-replica.md) has such a cascade. An idle peer looks healthy on a shard that it has not used |
| The same, but not while the CPU is busy | A shared machine is always busy, and a full network link is no CPU load |
| **Race a one-byte probe against a peer's** | Two requests for each participant, only while there is a symptom |

The peer's result crosses the network and the queues of the replica that asked. Overload therefore delays both sides, and no load threshold is needed.
The replica decides, stops its puts, and asks the peer that won to seal it. That replaced the monitors' rule for stalled commits, their 7 s wait,
two flags of the ack and the reads during a stall.

A pause delays both sides too, so it is measured separately, by a thread that only sleeps. Young collections are subtracted, since load causes them.
A replica that gets a tenth of its core looks like one whose kernel is busy with packets, so it is reported as `slow_thread` and keeps its keys.

Keys leave by a seal and not by a drain, which the faulty replica would have to run.

## False withdrawals

| Case | Withdrawals |
| --- | --- |
| 100 simulated replicas for 40 s, with 30% to 85% of all requests throttled, lost, reset or delayed: 32 runs of 4,400 to 7,900 trials | 0 |
| `HealthTest`, 120 seeds: the same fault on all replicas, and a saturated holder | 0 |
| 48 simulated replicas under load, of which a third is killed | 0 |
| Three one-core processes, 40,000 writes/s to one key, of which a third failed | 0 |

A loss by chance needs the same peer to succeed at its first attempt in every trial, while the replica fails at an attempt every 100 ms.
A peer with a recent symptom takes part only if the shard answers the replica nothing at all.

## What it costs elsewhere

From a cut between replicas and the store until the seal is in every view; 16 simulated replicas, 500 seeds:

| Replicas cut off | Before: p50, p99 | After |
| --- | --- | --- |
| 1 | 1,380, 1,510 ms | 1,240, 1,340 ms |
| 7 | 1,560, 1,700 ms | 1,350, 1,720 ms |

The longest time for 7 rose from 1,760 to 2,250 ms. In a store that fails for everyone, each replica sends [about one probe a second](../../bugs/fixed/membership/shared-fault-makes-all-probe.md).

## Failures and wrong guesses

- **Leaving before the seal.** The replica first announced `leaving` at once. Successors then began their takeovers too early, and used up their prefetches. It now does that only if the seal is 0.8 s late.
- **A paused replica's ticks are five times as long.** The usual second between two trials took five, and the first real run needed 9.1 s. Pauses now start a trial at once.
- **The replica refused requests 0.3 s earlier than before,** since a request that was pending during a pause made its shard look silent. The refusal also waits for a stalled commit again.

## Open

- A holder could end its rounds by head puts, with no put of the root. They would have to carry the writes of the root in flight, which may still land. That is a new safety rule, and is neither modelled nor built.
- A fault that spares `probes/`, such as one replica's missing permission for `heads/`, is reported and moves no key.
- A replica whose link to its peers is slow, or whose store requests take under 400 ms, keeps its keys.
