# Failovers at 16 replicas: pauses, partitions and S3's limits

## Problem

With 16 replicas and 15,000 HTTP writes/s, the first-second p99 of the lost keys missed its targets after a kill (250 ms) and after the loss of a third (600 ms).
Pauses, partitions, a restart of all replicas and S3's limits had not been measured with the commit stream. [failover-stalls](failover-stalls.md) has the earlier profile.

A temporary tracer recorded each slow call, takeover step and store request, and each thread's running and waiting time for every 100 ms.

## Runs

One traced run each, on 32 cores. The faulty replica was a stream writer. Times are in ms. No write failed, and all totals were exact.
**The two builds ran on different hosts, and only the later one had the change history**, so their rows do not show a change's gain.

| Build | Fault | Lost keys: p50; p99 | Other keys: p99 | Target of the lost keys |
| --- | --- | --- | ---: | ---: |
| 6dbfbe45, no history | Kill | 97; 272 | 225 | 250 |
| | Kill, S3's limits, the log in its own stream | 121; 479 | 198 | |
| | Pause | 1,040; 1,597 | 179 for the commit alone | 1,400 |
| | A third | 516; 1,032 | 803 | 600 |
| | Kill and start of all | 13,900; 22,400 | | |
| With changes 1 to 4, and history | Kill | 103; 340 | 289 | 250 |
| | Kill, S3's limits | 95; 320 | 244 | |
| | Partition | 1,540; 2,114 | 212 for the commit alone | 1,400 |
| | A third | 676; 1,045 | 1,016 | 600 |
| | A third, C2 at niceness 10 | 684; 1,155 | 938 | 600 |

After a pause or partition, a sixteenth of all writes enter at the silent replica and wait for the load balancer. The other keys' figure is therefore the time from a write's execution to its response, at its holder.
The benchmark's power loss is a pause for its first seconds, so it was not run separately.

## Changes

Simulated figures are from `simulate --deploy 16 --restarts 0 --rate-per-replica 937 --cpu-scale 0.3`, which has no compiler, TLS or new connections.

| | Change | What the trace showed | Its own gain |
| --- | --- | --- | --- |
| 1 | A writer's log may join a stream up to 1.4 times its target load, where others stop at 1.25 | In one of two kills the log was still in its own stream, probably since the other group was full. The fence's 51 requests waited 120 ms for TLS connections | The seal was known at 281 ms in its own stream, and at 99 to 138 ms in the three kills without |
| 2 | The first 128 prefetches in 3 s are not paced | After a pause, prefetches started up to 170 ms after their hints, or not before the seal. The pace follows the process's load, which includes the compilers | Head reads start with their hints. None in the simulator, for 2 and 3 together: a kill 153; 167; 181 before and 147; 164; 178 after, a third 765; 722; 631 and 952; 618; 784 |
| 3 | Calls that wait for a retry get hints, and no hint goes to a suspect | From the code: after the loss of a third, a hint could go to another dead member | Not measured by itself |
| 4 | The ticks that a monitor's commit spans count toward the seal wait | 905 ms passed from the suspicion to the seal's put, where 800 are required | With root puts 100 ms slower, the median seal of 40 simulated pauses was known at 1,190 ms in place of 1,300 |
| 5 | A close reply below 512 KB uses the established connection | The partition's close was not answered within 300 ms, so the seal used tombstones and came 0.5 s late. By the code, the reply needed a new bulk connection, which the benchmark's proxies hold until they have scanned `/proc` | Not measured. In a kill, the close took up to 34 ms |
| 6 | A takeover answers a duplicate of a saved write before its head put | The slowest traced writes of each kill were sent about 50 ms before the refusal, and were answered as duplicates after the head put | 0 to 9 ms in six simulated kills of 149 to 202 ms, with results treated as not erasable. Its head puts are faster than the real 30 to 110 ms. Not measured on real processes |
| 7 | Fallback roots are hedged once one of them has been prompt | In a simulated pause with S3's limits, the other keys had a p99 of 941 ms, and 215 ms without. No root was hedged while its stream was late | Eight simulated pauses: 186 to 247 ms before, and 183 to 199 after |

Change 6 adds no safety rule. Any holder answers a duplicate without erasable content once its write is saved, and does not confirm its own log first. The state of an ended round has only saved writes.

The figure of change 4 is that of its first form, in which a monitor committed one tick before its suspicion. That made an isolated replica refuse requests a tick sooner, and `FencingScenarioTest` failed.

## A kill against the floor

In ms after the first refused connection, with the log in another writer's stream. The slowest writes were sent 40 to 70 ms before it.

| Step | Floor at median latency | Without history | With history, two runs |
| --- | ---: | ---: | --- |
| The monitor has the root | 18 | 31 | 35; 37 |
| The seal's put starts | 40 | 46 | 50; 73 |
| The successors know of the seal | 70 | 99 to 116 | 130 to 146 |
| They have the sealed root | 88 | 127 to 145 | 159 to 204 |
| The head put ends: p50; p90 | 118 | 212; 302 | 246 to 249; 295 to 303 |

The floor ignores the root's size. The sealed root had 113 KB without history, and 249 and 370 KB with it, and a put takes 0.15 ms for each of the first 256 KB.
A root has anything up to 512 KB of batches before a spill, and as much of uncompressed change records before an archival. The other keys' first fallback root is as large.

## A third

The seals were known after 100 to 420 ms. In the first second each survivor's protocol thread ran for 38 to 56%, and waited for a core for another 27 to 46%.
Compilers used 7 to 10 of the 32 cores throughout. A local profile of a survivor has no peak: the recoverer and its offers are about 5% of the protocol thread.

On 100 one-core replicas with HTTP and Zipf keys, a third gave 3.75 s. All seals were stored within 0.93 s, half of them within 0.47 s, and the median survivor's core was then saturated for 10 s.

## A restart of all

The takeovers began about 8 s after the kill, and reached 8,000 a second with the machine saturated, 9 of its cores by the optimizing compiler. All 80,000 keys had a request, so the backlog ended about 23 s after the kill. 1,091 attempts were refused.
The 16 logs had 75 fences with tombstones, since each starting replica becomes the first monitor of some of them.

## S3's limits in the simulator

First-second p99 of the lost keys in ms, without and with the limits, for two seeds, after change 5. The simulator has no TLS.

| Kill | Pause, with the Java client | A third |
| --- | --- | --- |
| 183 and 191; 173 and 164 | 1,234 and 1,242; 1,312 and 1,310 | 626 and 669; 1,026 and 1,128 |

With all changes, four restarts had a handoff p99 of 80 and 81 ms, and slowest writes of 139 and 160 ms, for one seed.

## Rejected or not built

| Option | Why not |
| --- | --- |
| A lower priority of the optimizing compiler | No gain, above. The protocol threads waited as long as before |
| Unpaced prefetches only after a refusal | A pause has the larger burst. That form was reverted because `SurvivorMemoryTest` failed, but the test's survivor was not yet full |
| Spills and archivals at half the size | By the latency model about 10 ms for each of the seal and the fallback. They would add about $0.015 to $0.07 for a million writes |
| The sealer sends each hinted key's last records to its successor | Would save the 30 to 45 ms of the sealed root's get. It is new evidence for rule 3, and needs its model |
| Store connections that are opened during the seal wait | Unpaced prefetches open about half of those that the head puts need, by calculation |
| A later start of the recoverer's offers | They are a small part of the profile, and save each later takeover a get |

## Wrong guesses

- That the compilers take the protocol threads' cores. Before any fault, the event loops already wait for a core for 55 to 65% of their running time, with most cores idle.
- That the fence was a kill's longest step. It is only for a log in its own stream.
