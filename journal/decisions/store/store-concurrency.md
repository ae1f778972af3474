# The store's concurrency limit

## Problem

The limit halved on a 503, at most every 100 ms, and grew by 0.25 with each success. A store that throttles
10% of all requests at random causes a halving in every interval, so the limit fell to its minimum although
a lower limit reduced nothing. One limit covered all shards.

## Measurements

`StoreThrottlingTest` in the simulator, seed 1: 192 writers on each replica put empty objects at the priority
of takeovers, with the S3 Standard latency model. Each figure is for the second 20 s, and in parentheses for
the first. "Allowed" is the same load without any limit. A saturated store is a token bucket of 100 ms.

| Throttled at random | Allowed, puts/s | Halving | Baseline from probe windows |
| --- | --- | --- | --- |
| 1% | 5,545 | 3,761 (3,919) | 5,564 (5,545) |
| 10% | 5,140 | 353 (547) | 5,151 (5,140) |
| 20% | 4,618 | 152 (278) | 4,175 (2,659) |
| 30% | 4,021 | 118 (205) | 3,610 (2,515) |
| 50% | 2,394 | 83 (133) | 2,145 (1,755) |

| Saturated: replicas, puts/s | Halving, attempts per put | Baseline from probe windows |
| --- | --- | --- |
| 1, 500 | 1.10 (1.19) | 1.18 (1.21) |
| 1, 2,000 | 1.05 (1.06) | 1.18 (1.18) |
| 3, 2,000 | 1.07 (1.14) | 1.18 (1.28) |
| 20, 5,500 | 1.14 (1.32) | 1.32 (1.46) |
| 40, 5,500 | 1.29 (1.66) | 1.42 (1.58) |

Both reach at least 98% of a saturated store's rate. With one of two shards throttling every request, the
other got 88 puts a second under one limit, and gets 5,514 with a limit for each. The scenario in which a
replica with 5,000 keys dies while 10% of the requests are throttled has its log retired after 3.6 s instead of 5.9 s.

## Options

| Option | Result |
| --- | --- |
| Tolerate a fixed share of throttled requests | Not built. Tolerating 50% would double the attempts on every saturated store |
| Tolerate 15% above a baseline, sampled whenever the replica's concurrency is minimal | Learns faster: 3,475 puts/s in the first 20 s at 30%. But 20 replicas on a saturated store made 2.53 attempts per put: each took the throttling that its peers caused for the baseline, and raised its limit |
| The same, sampled only in a window of the wall clock in which all replicas use the minimum | Chosen: the tables above |
| The same, with every limit constant during the window | No better when saturated (1.32 and 1.44 attempts for 20 and 40 replicas), and 3,403 puts/s at 20% |

The choice costs up to 0.2 more attempts per put on a saturated store. Above 15% of random throttling it
costs the probe windows, a tenth of the time, and one or more periods of 4 s at the minimum until the baseline
is known.

## Wrong guess

The first test used GETs, and halving kept 86% of the allowed rate at 10% of 503s. With their shorter latency
the growth in 100 ms makes up for one halving, so the collapse needs puts or a slower store.

## Meeting the bounds from the first second

The design above passed its test only with 20 s of settling and a bound of 1.5 attempts, in place of 1.4. With seeds 2 and 3 it was worse still: 24% of the allowed
rate in the first 20 s at 20% of random 503s. It had three faults:

- A replica without a baseline sampled in the windows but did not slow down in them, so a saturating fleet measured itself.
- A step of 1 at a limit of 5 is mostly noise, which the minimum reflects upward.
- The first window could be 4 s away.

| Cumulative change; first 20 s, three to six seeds | Share of the allowed rate at 20% to 50% | Attempts per put, saturated |
| --- | --- | --- |
| None | 0.24 to 0.77 | 1.18 to 1.62 |
| Steps in proportion to a low limit | 0.18 to 0.69 | 1.18 to 1.55 |
| Every replica with a limit below 32 probes for 100 ms each second | 0.60 to 0.91 | 1.18 to 1.51 |
| The same below 128, because limits are uneven | 0.59 to 0.95 | 1.18 to 2.29: the first window met limits that were still falling |
| Large steps while more is throttled than any baseline explains | 0.73 to 0.95 | 1.18 to 1.38, but only 93% of the store's rate |
| Windows of 70 ms every 500 ms (chosen) | 0.69 to 0.96 | 1.18 to 1.46 |

The test's seed now meets 0.8 and 1.4 with no settling. Of 60 cases over six seeds, four miss in the first 20 s (0.79, 0.78, 0.69 and 1.46), and none in the
second. The constants were selected on those same seeds.

On real processes, one of three replicas was killed with 5,000 keys. The p99 of the first second was 0.59 s without 503s, 0.66 s with 10% and 0.84 s with 30%,
against 0.96 s before. That is one run each on a busy machine, and no write failed.
