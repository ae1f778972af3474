# The CPU time of a failover

## Problem

After the loss of a third, the lost keys' first-second p99 was 1.2 to 1.7 s on 16 replicas, and 3.4 s on 400. The targets are 0.6 and 2 s, and [the store's round trips](../../measurements/where-the-time-goes.md#the-limit) allow 0.23 s.

## Profile

Three replicas on four cores with 2,800 writes/s and one kill give each survivor the load of one among 16. A temporary tracer recorded each step, store request and long event.

- **The backlog forms in the half second after the kill.** About 130 takeovers wait at the seal, and everything else starts then too: the compilers (half of the process's samples), the recoverer (a quarter of the protocol threads'), idle keys, and new connections.
- **The seal queued behind the prefetches** that were waiting for it. Its slot reads waited 75 ms for the protocol thread.
- **A takeover made 1.3 to 1.5 reads of runs** until the offers came: 1,288 requests for 1.5 MB from two runs of about 1 MB together.
- **A prefetch decoded its state, applied the records and encoded it again,** which was 14% of the protocol thread. The takeover then decoded it once more.

## Changes

| | Change | Its own gain |
| --- | --- | --- |
| 1 | [A store client without Vert.x's and the SDK's layers](../store/store-client.md) | [CPU time](#cpu-time-of-one-takeover) |
| 2 | The responses for roots and slots overtake those for heads and runs, and get a connection first | Not measured by itself |
| 3 | While requests wait for 32 takeovers, no idle key starts before its deadline. If the successors can read the log, the offers also wait, for 1 s at most | Not measured by itself. Without change 5 it raised the GETs for each moved key from 1.3 to 1.7 |
| 4 | A prefetch keeps its records beside the head, and the preload of request ids decodes no buffer | The 14% above |
| 5 | A run of up to 4 MB is read whole, and kept for 2 s, once its ranges have cost as much | GETs for each moved key on three replicas: from 1.45 to 0.92 |
| 6 | If takeovers wait for the offers, a recoverer handles 4,096 keys in an event, not 1,024. It ranks the members once for each key, not twice | From the seal to the last event of 5,000 offers on half a core: 557 ms before, and 270 with 8,192. One run each |

No safety rule, message or stored format has changed.

## Results

### The loss of a third of 16 replicas

`benchmarks/failover.sh kill-third --threads 8` on 32 cores, old and new alternately. The figures are the first-second p99 in ms. No write failed, and all totals were exact.
Small keys have `KEYS=40000 RATE=15000 KEY_SIZE_SCALE=0.01 DURATION=12s` and `--request-ids 400`. Full-size keys have `KEYS=16000 RATE=6000 WARM_UP=10s DURATION=8s`.

| Keys | Build | Lost keys | Other keys | GETs for each moved key | $ per million writes of the run |
| --- | --- | --- | --- | --- | --- |
| Small, first host | c0f3bc44 | 1,204; 1,401; 1,319 | 832; 987; 913 | 1.30 to 1.37 | 0.464 to 0.466 |
| | Changes 1 to 4 | 836; 696; 987 | 487; 422; 664 | 1.69 to 1.71 | 0.469 to 0.481 |
| Small, second host | 7322f6be without the changes | 2,720†; 1,384; 1,090 | 1,655†; 864; 733 | 1.31 to 1.56† | 0.462 to 0.471† |
| | All changes | 1,065; 1,221; 1,204 | 582; 594; 827 | 1.15 to 1.20 | 0.451 to 0.463 |
| Full-size, second host | Without | 786†; 660 | 561†; 483 | 1.91†; 1.73 | 0.649†; 0.576 |
| | All changes | 508; 414 | 354; 240 | 1.65; 1.67 | 0.590; 0.603 |

† The host withheld 1,190 core-seconds during these two runs.

**The target of 600 ms is missed with small keys, and the second series shows no gain for them.** The two series had different hosts and base commits, but the old builds' figures are alike, so change 5 was suspected of costing what changes 1 to 4 gained. [It does not](#the-run-cache-alone).
Its reads wait for up to 200 ms, end in one event, and allocate about 10 MB on each survivor. The emulator is probably not the cause: a megabyte costs it 1.5 to 2.7 ms, as much as ten requests.
Change 5 stays because the GETs would otherwise rise by a third.

### CPU time of one takeover

A replica on one core with TLS takes 2,000 keys from a killed peer, and 4,000 after its own restart, with 192 writes outstanding. Four old and four new replicas ran at once on the second host. The figures are ms of CPU time for a takeover with its write; a write to a held key took 0.13.

| Takeovers | Target | Without the changes | With them |
| --- | --- | --- | --- |
| The first 192 after the kill | 2 | 2.78 to 3.10 | 2.01 to 2.36 |
| The later ones | 0.5 | 1.10 to 1.22 | 0.73 to 0.87 |
| The first 192 after the restart | 2 | 4.12 to 5.14 | 4.34 to 5.07 |
| The later ones | 0.5 | 1.07 to 1.12 | 0.76 to 0.85 |

**All four miss their targets.** After a restart the compiler takes nearly half of the first takeovers' time. On a faster machine, change 1 alone took the later takeovers from 0.55 to 0.45 ms in one pair of runs, but identical runs there differed by half.

## The run at 400 replicas

[That run](../../measurements/separate-machines-0.4.md) preceded these changes, and was not repeated.

- **A third.** The first, median and last seals came after 0.19, 0.41 and 1.12 s. The median survivor then finished 9 takeovers in the first second, with its core saturated, and 115 in each of the next two. Those include at least 40 idle keys a second whenever no request's takeover was queued.
  A tenth of the first second's takeovers had ended after 1.15 s, half after 1.77 and nine tenths after 2.8. Without the 40 slowest successors the p99 would still have been 2.9 s, so no single machine is the cause.
- **A pause took 2.6 s** although the seal came after 1.2 s. All objects of a log are on one shard. The host withheld over a third of that emulator's machine, and the reads of 391 successors tripled its busy time for two seconds. No other shard's changed.
  Waiting for the offers instead would cost a kill about 0.3 s.

## What stands in the way

- **Three requests and one commit for each key remain:** the head, its request ids, and the head put.
- **A survivor of 400 has almost no CPU left.** Its writes alone take about two thirds of the core after the loss of a third.
- **The compilers.** A failover discards about 45 optimized methods, among them those of every peer message, and compiles 400.
- **A dead stream writer** adds a listing, tombstones and up to 100 segment reads to each seal of its group. In such runs the slowest writes wait over 0.4 s for the seal alone.

## Rejected

| Option | Why not |
| --- | --- |
| The seal reserves each key's next round for a successor, which then needs no head put | The put also proves that the head which was read is the last. A paused holder's checkpoint can land after the seal, and that holder then deletes the pages that the successor uses. Every store reader would need the seal's placement too. It saves one request of three. Not built |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | Discards 2 methods in place of 45, and halves the compiled bytes. But on 16 replicas the p99 was 1,036, 1,114 and 758 ms, against 836, 696 and 987 without |
| The optimizing compiler at niceness 10 | 430 ms against 516 in one pair on three replicas, which is within the noise. It would slow a saturated replica's start |
| A second recoverer for a slow log | The slow writes of the run at 400 were spread over 223 successors, and began with the first offers |

## Wrong guesses

- That a takeover costs 1.7 ms. That was measured on cores of which most was withheld; the same code needs 0.55 to 1.2 ms on other machines.
- That keeping the optimized code would show in the p99. The time of the seals varies more.

## The run cache alone

Four alternating runs of `kill-third` at e0852b3b on one host, with and without the call of `cacheRuns`. The ranges overlap, so the cache's gain in latency is not proven, but it costs none.

| Build | First-second p99, ms | GETs for each moved key |
| --- | --- | --- |
| Without the cache | 1,319; 1,229; 844; 1,229 | 1.5 to 1.8 |
| With it | 975; 778; 987; 1,155 | 1.2 |
