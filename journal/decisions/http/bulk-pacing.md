# Bursts of values and listings

## Problem

The [soak test](../testing/soak.md) missed its p99 of 300 ms for other organizations' small writes, and CI ran it without the bound.
Admission is fair for each key, and a burst of large values over 200 keys has no heavy key.

All runs here had three replicas, the emulator and the generator on four shared cores. I matched each period of slow writes with profiles of the replicas.

| Slow period | What ran |
| --- | --- |
| Fleet listings | The XML of many LIST pages was parsed on the thread that receives commits |
| 1,600 jobs of 260 KB | No thread was saturated, but the cores were. Parsing was 38% of a replica's samples; encoding and hashing the value's copies were most of the rest |
| The first 4 s | Four JVMs compiled |

## Changes

- A replica runs two key listings at a time, and the rest wait.
- While small requests arrive, a thread that has handled a body of 32 to 512 KB pauses for 7 times that handler's duration. The duration is wall time, so the pause grows when cores are contended.
  Event batches have their own threads and no pause. Without small requests, a bulk load runs at full speed. Larger bodies already had a pause.

The burst of jobs alone, one run each:

| Pause, in handler durations | Small writes: p50; p99, ms | Over 300 ms | Jobs saved per second, about |
| --- | --- | --- | --- |
| 0, with the profiler on | 284; 818 | 46% | 48 |
| 3 | 132; 402 | 5% | 33 |
| 8 | 74; 409 | 1.9%, all in the first 4 s | 22 |

The soak of 45 s with seed 1 and one kill, p99 in ms:

| Build | Runs |
| --- | --- |
| Before | 409; 513 with the profiler on; 550 |
| Two listings at a time | 337 |
| Also the pause | 292; 240 |

The last three runs alternated, with 550 in the middle. That seed's largest burst of jobs starts after the measured period, so the second row has most of the gain.

## Not built

- A limit on the bytes of unsaved large writes. One that a single closed-loop writer would not notice is above the rate at which these cores saturate.
- Storing a large value once, as a page that the log references. The store received about 8 bytes for each byte of payload, so this is the remaining gain, but it changes the format.

## Wrong guesses

- That the protocol thread was the bottleneck. It was about a third busy.
