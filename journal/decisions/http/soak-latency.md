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
