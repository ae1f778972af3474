# What delays small writes in the soak

## Problem

The p99 of the [soak](../testing/soak.md) was 199 to 311 ms against a bound of 300. Each small write's start, latency and entry replica were logged, and each cluster of slow writes
was matched with the collection logs and a CPU profile of each thread. On four cores every cluster was contention, so the causes are from nine runs of 45 s on ten dedicated cores each.

## Changes

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| An HTTP loop read 1,500 refused uploads only to discard them | Only writes that entered at that replica were slow, for up to 660 ms. The loop was mostly in `recv` | Discarded bodies take turns, about 512 KB for each pass of the loop | Both runs without it had 23 writes over 190 ms there. Five of seven with it had no cluster, three of them with a pre-touched heap; the others had the collection below |
| The emulator built listings on its only HTTP thread | That thread was 78 to 90% busy, and 28 to 51 writes of all replicas were slow | Listings, and digests of over 1 MB, run on its workers | Not timed by itself |
| Replicas parsed listing pages on the store thread | That thread was 42 to 61% busy, half of it with XML | Pages over 32 KB are parsed on a worker | Not timed by itself |
| A body over 512 KB paused only for its own parsing time | 19 batches of 2 MB got small writes refused | It pauses 7 times as long beside small requests, like a medium body, for at most 250 ms | Not timed by itself |

The last change slows a sender of such bodies by up to four times while that replica also has small requests.

On four cores, with other work on the machine, the p99 was 487 ms before, and 403 ms with the profiler on. With all four changes it was 290 ms. Two runs of later commits had 604 and 448 ms while the machine was busier, the first beside a full CI on the same cores. So these runs do not show the size of the gain.

## Bursts over a few keys

The stages of each small write over 150 ms, on four cores, showed a further cause. In the burst of 22,000 late events, the slowest ones spent up to 164 ms in `queue` and 388 ms in `forward`, against 90 to 180 ms in their put.
None of the 20 keys had a third of the requests, so none was heavy, and a single write waited behind the whole burst: for the protocol thread, and for the window of its link.

| Change | Its own gain |
| --- | --- |
| In both queues, one other request may overtake each bulk one (`OvertakingQueue`). A submission of 256 requests is bulk, and so is a forward whose key has 16 pending calls | In a simulated burst of 12,000 forwards, other writes took 113 to 463 ms in place of 473 to 663. The burst took 673 ms in both |
| A [large record](../../bugs/fixed/state/large-record-exceeds-small-heap.md) is no longer copied on the protocol thread | Not timed by itself |
| A plain number is not parsed and formatted twice | That was about half of a body worker's samples for 999,000 numbers. Not timed by itself |
| A meter's index of days is a list, and no tree | The tree had about a tenth of the protocol threads' samples in that burst. Not timed by itself |

Four soaks ran side by side, on eight cores each of an otherwise idle machine. The two commits alternated three times.

| Commit | p99 in ms, by round | Writes over 300 ms, of which a run may have 45 | Slowest, ms |
| --- | --- | --- | --- |
| be875e78 | 366, 249, 254, 237; 206, 201, 227, 214; 220, 199, 203, 210 | 2 to 78, and 210 in all | 919 |
| 35efa873 | 188, 223, 217, 220; 194, 205, 204, 218; 190, 205, 189, 199 | 1 to 13, and 56 in all | 515 |

The host was busiest in the first round of be875e78, which overstates the gain. In the last two rounds, 85 writes took over 300 ms before, and 39 after.

The queues cost no throughput. Three replicas and the emulator on eight cores, with 1,000 keys, `--latency none --batch 500 --saturate 16000` and 12 s of measurement, alternately:
be875e78 saved 247, 280 and 287 thousand writes a second with a p99 of 182, 156 and 123 ms, and 35efa873 saved 267, 292 and 300 thousand with 134, 127 and 107 ms.

Strict priority was not built, since a sustained load of other keys would starve the bulk ones. Nor was sending all such keys through the lane of a heavy key, whose window of 256 would limit the busiest keys of a Zipf load.

## Page faults

On this virtual machine, the first write to 256 MB of huge pages took 600 to 875 ms in three of four trials, and a second write 8 to 13 ms. The host seems to take free pages back.
A collection that copies into such pages stops the replica for that time. On a fresh machine, two runs with the profiler had a p99 of 321 and 340 ms, and one beside them with `-XX:+AlwaysPreTouch` and no profiler 244 ms.
Later runs on that machine had 221 and 263 ms without the option, and 216 and 257 ms with it. All of these had only the first change.

The launcher does not pre-touch, because a replica would start seconds later on such a host. The soak does not either, because it tests the defaults.

## Tried or rejected

| Option | Result |
| --- | --- |
| Check JSON as bytes, without a string | 35 ms fell to 30 for 8 MB of numbers, and 25 ms rose to 43 or more for 333,000 members |
| No huge pages | 487 ms on four cores, as before |
| A window on the events of batches, while there are small requests | Not built: it would cap a mixed load at about 30,000 events a second for each replica |

## Wrong guesses

- That four shared cores would show the causes. No thread was saturated there, and the emulator looked harmless.
