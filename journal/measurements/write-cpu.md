# CPU per write after release 0.3.0

The goal was half the CPU per write of 04821e5a. **It was missed.** This continues [the earlier passes](throughput.md). Unless noted, the machine was shared, and the same code varied by 50% between minutes.
Most comparisons are therefore between replicas of one cluster, which run at the same time under equal load.

## Distance to the roofline

| µs of replica CPU per write | Roofline | 04821e5a | Now | Target |
| --- | --- | --- | --- | --- |
| 375 single writes/s on one core, dedicated machine | About 200: three wake-ups, and 25 of work | 708 | 687 before the changes below; 374 with [C2](../decisions/operations/one-core-compiler.md) | 354 |
| Batches of 100, Zipf keys | 2.7 | 11.1 | 10.7, with two replicas on four cores | 6 |

The only run on 8 cores was `batch` at ca03a1c6 with the shorter send path, under a profiler: 395,000 writes/s, at 14.4 µs in the replicas and 2.3 in the emulator, against a target of 1,000,000.
The runs of the older releases beside it failed to start, since copies of one preload shared a lock file. It therefore has no baseline. Single events and the Java client have no new figure.

In that run the busiest protocol thread used 91% of a core, and 1.4 of the 8 cores were idle. That thread needs 5.9 to 6.9 µs for a write, and the target leaves it under 3. The table has shares of that replica's samples.

| Work | % |
| --- | --- |
| Protocol thread | 45 |
| of which the command and its transaction; the id lookup; the prefetch of states; runs | 9.6; 6.1; 5.3; 3.6 |
| HTTP threads, of which parsing is 6 and sending results 6 | 27 |
| Network thread, of which encoding and decoding is 7 | 11 |
| Store thread and signing | 8 |
| Compilers | 4 |

Packed forwards could save at most the 7%, and flat key states a part of the 5.3%. Neither was built, since neither lifts the bound of the one thread.

## At 375 writes a second

A write takes 400 to 1,200 µs, against 55 at saturation, and has 3.5 wake-ups. No Java method has 1% of the samples, and parsing one event takes over ten times as long as in a loop.
Each wake-up presumably finds the caches cold; the machine has no hardware counters. Huge pages save 10%, which supports that.

With C2, the protocol thread has 62% of the samples and the HTTP thread 29%. Waiting and waking is 17%, the socket calls 11%, the layers of Netty and TLS around peer messages about 12%, and the command 2%.
A replica that writes a stream needs about 200 µs more for each of its own writes.

Only fewer wake-ups would halve this. Spacing them 5 ms apart would add 2.5 ms to each of four hops, which the handoff p99 cannot afford.
HTTP on the protocol thread would save about a tenth, but a stalled command would then stall `/readyz` and the timeouts. Neither was built.

## Each change by itself

| Change | Gain | Kept |
| --- | --- | --- |
| No poll between batches of the event loop within 500 µs; peer writes bypass the queues of Vert.x | At 375 writes/s, the protocol thread fell from 388 and 390 µs to 361, 367 and 374: 3% of the replica | Yes |
| Scan the held keys every 400 µs per key, not 100 | The tick fell from 0.7% to 0.3% of a saturated replica. It was 2% at 375 writes/s, which was not measured again | Yes |
| Prefetch id filters with the group's states (103ac10b) | None with 6,000 keys: the lookup fell from 4.5% to 1.7%, and the prefetch rose from 5.3% to 8.4% | No |
| An attached log spills at 512 KB within 100 ms of its last spill | One pair: half the run puts, 10.1 µs against 10.7, and the same bytes, since the roots repeat more | No: within the noise, and it enlarges the root that a late stream needs |
| Huge pages for `malloc` | None | No |

## The regression between 0ae465f and 04821e5a

The first guess was the checks that each write had gained. In one cluster with uniform keys, the two releases needed 19.9 and 19.8 µs. The second guess was `FairScheduler`, which has 0.3% of the samples.
The cause is in the bytes. Two replicas on four cores, 6,000 Zipf keys, 20,000 outstanding writes, one run each:

| Commit | Writes/s | p99, ms | Bytes stored per write | Spills per million writes | Emulator's µs per write |
| --- | --- | --- | --- | --- | --- |
| 0ae465f | 265,000 | 143 | 235 | 200 | 1.05 |
| 04821e5a | 236,000 | 189 | 388 | 148 | 1.52 |
| The parent of b0a96a7a | 328,000 | 111 | 229 | 166 | 0.92 |
| b0a96a7a | 286,000 | 130 | 335 | 155 | 1.37 |

The generator's CPU per write was equal in the first pair and 22% higher in the last row, so the second pair's rates include contention.

b0a96a7a puts [a placeholder before each run](../decisions/commit/late-put-after-erasure.md), so a spill takes further round trips. It then presumably outlasts the 25 ms that a root waits for it, and the roots repeat its records.
The spill also covers several batches, so the protocol thread encodes what the store thread used to copy: 0.8% of the samples became 1.7%. The frames' MAC added 0.9%, and clock reads 0.9%.

The placeholder is needed for erasure and stays. With the commit stream, ca03a1c6 stores 251 bytes per write in this setting. It still commits 12 roots a second at saturation, probably for the stream's limit of retained bytes.

## Heap

The heap after a collection was 35 to 82 MB larger in [the deploys of 0.3.0](release-0.3.md). After a full collection, a replica with 2,000 keys and 930 writes/s had 25.5 MB against 23.9 MB at 04821e5a.
The difference is therefore probably garbage in the old generation, which that figure includes. No histogram was taken in a deploy.
