# A request waits before it is refused

## Problem

With [send windows](send-windows.md), three one-core replicas that lost one at 55% of their capacity refused attempts for 25 s, and more than release 0.3.0.
Two of them could carry the load. All runs here are on a machine whose speed changed by up to 40% between runs, so shares of the CPU compare better than rates.

## The trace

| Finding | Evidence |
| --- | --- |
| Every limit refused at a backlog of 0.15 to 2 s, although the timeout is 10 s | The callers had at most 30,000 events in flight, which is less than a second of work. They got 60,000 to 78,000 refusals a second for 8 s after the last takeover |
| The early refusal left the cores idle | It is on or off, and refused callers are in their backoff when it ends. One survivor used about 80% of its core, and the two saved 21,000 events a second, against 35,000 without refusals |
| Two limits refused after the parsing | The estimate of a link's backlog refused at 0.3 s, before the window's own queue was full. The queue of cold keys refused calls whose key was already being taken over |
| Resends multiplied the calls for cold keys | Each resend became another call, exempt from the limit, and ran as a duplicate: 865 for 1,000 simulated writes. They also counted as departures, which raised the limit |
| G1 shrank the young generation in an overload | It then promoted the requests in flight, and marked continuously: 30% of a core |

Two leads were wrong. `peersOverloaded` ended with the backlog in every run. The page cache stayed at its full 179 MB in the cold burst, and filters at 19 bits.

## Changes

The runs of overlapping restarts in this table had the fixed young generation of the next one, as did the passing runs of those and of the loss of a third in the results.

| Change | Its own gain |
| --- | --- |
| `AdmissionQueue`: during an overload, the HTTP server holds unparsed requests for about a second, and refuses at once beyond that | Loss of a third: from 600,000 late refusals and more to 4,921 |
| Only its window's queue limits a forward | A simulated backlog of a second: from 5,890 refusals to none |
| `ColdCalls` counts keys, and refuses a new key only if it would wait for half of its timeout | Overlapping restarts: from 4,128 failed events to none. Together with the next row |
| A resend replaces its waiting call | From 865 simulated duplicates to 104 |

## Options that were not kept

| Option | Result |
| --- | --- |
| A queue of 2 s | 199 late refusals against 4,921, which the next two changes removed anyway. Every admitted request of a lasting overload would wait twice as long |
| A fixed young generation of 15% on one core | The collector's share in one overloaded fleet with different flags fell from 30% to 21%, but the 95th percentile of its pauses rose from 21 to 24 ms. [Deploys](../ownership/deploy-latency.md) were slower with it |
| A young generation of 20%, with a fixed threshold for marking | 18% of the CPU. With the budget's 62.5% and G1's reserve, that leaves 8% of the heap |
| A fixed threshold alone; no refinement threads | No gain in the peak rate; the work moves to the other threads |
| Delay each refusal by a second, to slow the retries | Not built. With the benchmark's backoff it removes 30% of the attempts, and needs 10,000 further connections |
| Serve new writes before retries | Not built. A retry arrives at another replica and looks new. An event's timestamp would tell, but needs the parsing, and a backfill would starve |

## Results

`REPLICA_CPUS=0:1:2 SUPPORT_CPUS=4-7 KEYS=12000 RATE=6000 benchmarks/overload.sh CASE`, with `BURST_FACTOR=6` for `burst` and `RATE=7800` for `short-drains`. The builds ran in turn.
"Before" is c0f3bc44, so the difference includes other changes of that time. An asterisk marks a run in which the host withheld over a second of these three cores; the machine's load average then reached 100.
In a closed loop, the new build saved 19,700, 17,100 and 11,400* writes/s, each just before the `burst` of the same position. "None" means no recovery within the run.

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| `burst` | Writes/s during it | 14,100; 13,100; 8,600* | 16,300; 17,100; 9,200* |
| | Recovery, s | 21; none; none* | 19; 17; none* |
| | Failed writes | 0; 1,837; 70,462* | 0; 0; 78,540* |
| `cold-burst` | Writes/s during it | 10,300*; 4,800*; 6,900* | 11,300; 13,300; 12,200 |
| | Recovery, s | 18*; none*; 24* | 11; 9; 11 |
| | Failed writes | 0*; 39,711*; 147* | 0; 0; 0 |
| `starve` | Writes/s during it; recovery, s | | 6,000, 2; 5,700*, none; 4,900*, none. No write failed |
| `short-drains` | Failed writes; p99, s | | 0, 3.4; 5,548*, 35; 0, 2.4 |

The two columns of `cold-burst` do not compare well: on a quiet machine, c0f3bc44 once recovered in 10 s. In the second run of `short-drains`, the fleet fell to 1,000 writes/s, which was not traced.
Before the undisturbed bursts, the median write took 97 and 88 ms, against 97 and 98.

The loss of a third had no refusal in one run, and 50,180 and 6,560 late ones in two runs on the overloaded machine. Overlapping restarts failed no event in one run, and 7,925 in another.
A restart of all passed in both of its runs.

## What remains

The queue does not raise the goodput under callers that retry without any bound: those make ten attempts for each saved write, and their refusals take 13% of the CPU, a third of it in the kernel.
Their backlog also sets the recovery time. Ten seconds at twice the capacity leave ten seconds of work, which takes 15 s beside a load of a third of the capacity.
