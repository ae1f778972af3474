# Saturated survivors

## Problem

After the loss of a third, the first-second p99 of the lost keys was 6.3 s on 400 machines and 3.75 s on 100, against a target of 2 s. [The earlier work](mass-failure.md) had measured at most 100 simulated replicas, with the Java client.

A temporary build counted the simulated CPU by kind of work, and traced each dead log from its first refused connection to its offers. The simulator charges nothing for computation, so a flight recording of its own process supplied that.
Figures are simulated unless marked, and each is one run.

## Where a survivor's time goes

HTTP with uniform keys, 200 replicas with 2,500 keys each, before the changes. The table has the mean over the survivors for the first second, in ms of a median reference core.

| Work | ms | Floor | Grows with |
| --- | ---: | ---: | --- |
| HTTP, forwards and the stream, at 562 writes a second | 660 | 750, if no write waits | |
| Head reads and head puts | 200 | 375, for all 187 takeovers | |
| Connections to dead members, and pings | 320 | 20, for the monitors | Dead members |
| Roots and runs: **14.5 loads of a log's indexes** | 60 | 5, for 0.5 recoveries | Dead members |
| Slots, for fences | 25 | 5, with one scan for each stream | |
| Hints, offers and gossip | 130 | 60 | Dead members |

The floor alone is 1.2 cores, so **a survivor is saturated whatever the protocol does**, and the p99 is the backlog of the slowest few machines. Those need 1.6 to 1.8 times the median's time.

- **Each step waited for the whole event queue.** On a slow recoverer the news of a seal took 0.4 to 0.8 s, its read of the indexes 0.4 to 0.7 s, and its offers another 0.3 to 0.5 s.
- **With 400 replicas no root was read in the first 250 ms.** Each survivor first reconnected to all 133 dead members. The median seal was known after 1.2 s.
- **The limit of eight directly read logs counted only seals,** which arrive one by one. A real load of a log's indexes [stalls the thread for 15 to 50 ms](deploy-tail.md#after-a-kill).
  On 32 real machines, six survivors made 330 to 590 store requests in about the first second, for 27 to 70 takeovers.
- **13% of all computation ranked the members for every outstanding offer,** at each new view, and all of that on the recoverers. There were 11 to 63 views a second. Building them took another 7%, and a placement for each hint 4%.

## Changes

1. Suspected logs count toward the limit of directly read logs.
2. With over 16 probed links, only a monitor reconnects at once. Other probes wait for their usual spacing.
3. The store responses of seals, recoveries and takeovers run first in each slice of the event loop, for half of it at most. Gossip, new views and a recoverer's steps overtake the queue too.
4. A recoverer compares a key only with the members that have changed (`TargetChanges`). A hint needs no placement of its own, and a sender's new load class makes no view of its own.

Change 4 has no simulated gain, since computation is free there. The others were compared as temporary switches. Each cell has the lost keys' first-second p50 and p99 in ms, and their writes over 1 s. HTTP, uniform keys.

| Variant | 60 replicas, seed 1 | Seed 2 | Seed 3 | 250 replicas |
| --- | --- | --- | --- | --- |
| Before | 686; 2,508; 1,982 | 601; 1,680; 1,296 | 681; 2,631; 1,887 | 738; 3,104; 9,784 |
| 2, without the later probes | | | | 691; 3,084; 8,965 |
| 2, and no probe of a refusing member at all | 589; 2,136; 1,473 | 553; 1,653; 1,058 | 603; 2,260; 1,720 | 645; 3,117; 8,058 |
| 1, and no hints | 652; 2,164; 1,721 | 579; 1,692; 1,197 | 622; 2,050; 1,539 | |
| 3, for all store responses | 661; 2,715; 1,946 | 532; 1,774; 908 | 548; 2,032; 1,062 | |
| The last three rows, with hints | 575; 2,265; 1,420 | 483; 1,734; 761 | 454; 1,822; 670 | |
| The same without hints | 545; 2,291; 1,311 | 499; 1,863; 920 | 476; 1,856; 686 | 518; 2,906; 4,401 |
| Also takeovers that start ahead of the queue | 565; 1,861; 1,305 | 501; 1,733; 1,084 | 510; 1,586; 820 | |

The CPU costs were scaled by 0.8 for 60 replicas, and by 0.7 for 250. Change 3 alone moves time to the other keys: their p99 rose from 1,142 to 1,852 ms in seed 1, and from 808 to 1,069 in seed 2.

With all four changes, and other work that had landed beside them, such as the withdrawal of a backlogged replica:

| Fleet | Before | After |
| --- | --- | --- |
| 60 replicas, as above | The first row | 425; 1,538; 258, then 332; 1,418; 195, and 502; 1,934; 806 |
| 400 replicas with 300 keys each, costs scaled by 0.7 | 872; 3,651; 20,249 | 513; 2,598; 6,068 |

### Real processes

`benchmarks/failover.sh kill-third --threads 8`, with 16 replicas, 40,000 keys and 15,000 writes/s on 32 cores, in this order. Five dead replicas are below the limits of changes 1 and 2.

| Build | Lost keys: p50; p99 | Other keys: p99 | `key_wait` of the slowest 1% |
| --- | --- | ---: | ---: |
| dabddffa, the parent; the host withheld 507 core-seconds | 893; 1,704 | 1,073 | 952 |
| 6a508090 | 815; 1,597 | 938 | 298 |
| Trial: two directly read logs | 684; 1,466 | 885 | 566 |
| Trial: also 32 takeovers in each pass | 619; 1,262 | 754 | 778 |
| dabddffa | 569; 1,303 | 881 | 665 |
| 6a508090 | 545; 1,172 | 856 | 503 |

**These runs show no gain beyond their noise:** the figures fell with each run, whatever the build. Neither trial was kept.

Before the changes, with 80,000 keys and a stream writer as the target, one run each: a pause 1,483 ms, a power loss 1,458 and a partition 1,671, against 1,400. A third had 1,335 ms with two generator threads.

## What stands in the way

- **The CPU of a takeover.** Each lost key needs a head read, a read of request ids and a head put, which are a third of a reference core or more in the first seconds. In the simulator the slowest successors' writes wait for their own backlog. Only rounds without a put for each key would remove that.
- **Each sealer reads the whole tail of a dead writer's stream:** up to 100 segments of about 140 KB, for one log's part. On 32 machines nine seals were stored within 0.24 s of the first, and two after 0.7 and 0.8 s; the scan is the suspect, and was not traced.
  The [loss of a zone](../commit/zonal-latency.md) read 670 MB that way. Every batch is in about three segments, so a fence could skip two of three, or one replica could fence a stream for all its logs. Both change rule 16, and neither was built.
- **A silent failure** is sealed after 1.15 to 1.45 s, by the tolerated stall. That leaves at most 250 ms of the target of 1.4 s for the takeover.

## Rejected

| Option | Why not |
| --- | --- |
| No hints in a mass failure | No gain beside change 1. After a silent failure they use idle time |
| Takeovers that start ahead of the queue | The last row. The writes over 1 s to all keys doubled |
| No probe of a refusing member | A member behind a rejecting firewall would never be reached again |
| Page reads ahead of the queue | The merges of request ids would precede all writes too. Not measured |
| Those store responses as urgent tasks | They run commands, and 192 of them would delay the pings. Not measured |

## Wrong guesses

- That the work which grows with the dead members set the p99. Removing it halved the slow writes of 250 replicas, but lowered their p99 by 6%.
- That idle keys' takeovers were in the way. They start only while no request's takeover is queued.
