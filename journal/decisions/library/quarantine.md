# Containing a command that blocks or crashes its holders

## Problem

One timer whose command never returned stopped five replicas in turn. Each was sealed after 1.3 s, and its successor fired the same timer.
No log named the key, `isReady()` stayed true, and local requests never timed out, because their timers ran on the blocked thread.

## Where the record lives

| Option | Verdict |
| --- | --- |
| The key's pause flag | It is an entry of the state, so only a working holder can write it. It also stops every timer and no request |
| A field of the head | A takeover reads it for free. But it needs a second writer of heads, against safety rules 3 and 6, and a queried key may have no head |
| An object for each key | One more GET for every takeover, and a live holder never sees an operator's change |
| One object for the cluster, which replicas poll | Chosen: a conditional GET every 5 s, and 8 in the 2 s after a member fails |

No takeover waits for the poll. The first holder stores its entry after 1 to 1.5 s, about when it is sealed. If that race is lost, the second holder
blocks too, and needs another 1.3 s to be sealed. Without the polls after a failure, `QuarantineTest` lost three holders of five.

## Telling a culprit from a victim

Elapsed time would blame whichever command a pause or a collection interrupts. The watchdog samples every 25 ms, and charges a run its thread's CPU time,
or 25 ms if it finds the thread waiting. A pause of any length is one sample.

Fifty requests of 200 ms stall a replica as one of 10 s does, so the time is summed for each key and operation within one event of the loop.
Only runs that two samples find are charged. Otherwise 2,048 cheap writes to a busy key, in a cold JVM, could reach the limit.

The run is then interrupted, which frees a holder that sleeps or waits. Its outcome is discarded, since code that catches the interrupt may return a
partial result, or a rejection that would be saved for good.

A review once saw an invoice job over 10,000 meters quarantined on a busy machine. That did not repeat: with up to 100 unbilled events for each meter, a new JVM and
a machine that ran other tests, 8 invoices and 30 job runs completed, and the longest run took 351 ms. A tester, a model, saw 737 ms on one core.

## Crashes

An invariant violation and `System.exit` leave time to store the entry. `-XX:+ExitOnOutOfMemoryError` leaves none, so a run that has allocated an eighth of the heap
gets a provisional entry, which its process ignores and removes if it survives.

At first other replicas obeyed that entry at once. But allocation is not retention: reading an 8 MB entry, or billing 10,000 meters, passes the threshold too.
With two clients reading such an entry, one `kill -9` of the holder left every entry read of that organization at 503 until a release. So a provisional entry now applies
only if it replaces one that another process left within a day, and a run that survives removes both. After the change the same kill quarantined nothing, and a timer that fills
the heap cost two of five processes, where it had cost one (one run each). Two kills in turn, the second during the successor's first such run, still quarantine a correct operation [for a time](../../bugs/open/kills-quarantine-correct-operation.md).

A run that ends the process at once is not contained. Its name would have to leave the process before each run:

| Option | Cost |
| --- | --- |
| A put before the first runs on a key from a sealed log | A serial store round trip in every crash takeover |
| The same only after two short rounds | Three holders, and every key that was in its trial at the crash shares the blame |
| A message to a peer before and after each such run | Two packets a write during recovery, and `kill -9` during a run blames that run |

From outside, `Runtime.halt` is a kill. To stop at two holders, one traced exit must suffice, and then two ordinary crashes in a row make correct operations
unavailable for longer than guarantee 5 allows. [Three attempts](../../bugs/open/halting-command-stops-every-holder.md) with the first option failed.

[Trials](../../bugs/open/kills-quarantine-correct-operation.md) do not change that. They shorten a false quarantine to 30 s, but need an entry to start from, and a halt leaves no time for one.
A put before the first run of each operation, instead of each key, would miss a halt that follows another key's run, and would blame all keys.

## Results

Five processes with one I/O and protocol thread each, 512 MB and `-XX:+ExitOnOutOfMemoryError`, on `s3-standard`. A Java client wrote 100 times a second
to 30 keys, the faulty one included, and none of those writes failed. One run each, on a busy machine:

| Fault | Holders that ran it | Seals | Slowest other write, s |
| --- | --- | --- | --- |
| A timer that never returns and ignores interrupts | 1 | 1 | 1.7 |
| A command that sleeps for 3 s | 1 | 0 | 1.4 |
| A command that spins for 3 s | 2 | 2 | 2.7 |
| 50 commands that sleep for 200 ms | 1 | 0 | 1.7 |
| A timer that calls `System.exit` | 1 | 1 | 1.0 |
| A timer that fills the heap with small objects; with arrays of 100 KB | 1; 1, before entries needed a second exit | 1; 1 | 1.4; 1.6 |
| An innocent timer under SIGSTOP for 3.9 s: not quarantined | 1 | 1 | 1.8 |

The protocol thread took 2,407 to 2,630 ns of CPU for a write in `InMemoryCluster`, against 2,424 to 2,587 ns before, in four concurrent pairs of runs.

## Wrong guess

Guarding the holder's runs seemed enough. `queryWithoutTakeover` falls back to the caller's store reader, which runs the query on the caller's
protocol thread, so a quarantined query blocked that replica instead. A replica's store reader now passes through the same guard.
