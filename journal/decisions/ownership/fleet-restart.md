# A restart of the whole fleet

## Problem

Promise 5 allows 10 s once membership is stable. On a shared machine, three one-core replicas of 04821e5a needed 15 s after SIGTERM to all at 375 writes a second each,
and 22 s, with 790,000 refusals, after `bench --scenario cold-start --batch 50` at 3,750 each.

## Floor

Real processes: three replicas with one core and 5,000 Zipf keys each. The emulator and the generator share a fourth core.

| Step | Time |
| --- | --- |
| Exit after SIGTERM to all | 1.4 s |
| Start of the JVM, with the warm-up, until the log is open | 3.3 s |
| The old logs are sealed. They refuse connections, but a seal needs answers from half of the members, so it waits for the other starts | 1.0 s after that |
| Ready | 4.4 to 4.9 s after the start |
| Takeovers by demand | About 1.1 ms of a cold core for each key |

At 3,750 writes a second nearly all 5,000 keys have a request within seconds. They take 5.5 s of the core, and the writes that were sent meanwhile about 2 s.
The running load leaves about 60% of the core for both, so the floor is about 13 s after the replicas are ready. **No protocol step is left on that path, only CPU for each key.**

## Measured

One run each.

| Case | Build | Ready | Last write over 1 s | Refusals |
| --- | --- | --- | --- | --- |
| SIGTERM to all, 375 writes/s each | 04821e5a | 5.0 s | 7.8 s | 0 |
| | 5e673a64 | 5.9 s | 9.3 s | 9 |
| SIGKILL to all, 375 writes/s and 2,000 keys each | 5e673a64 | 4.9 s | 8.9 s | 0 |
| SIGKILL to all, 3,750 writes/s each | 5e673a64 | 5.0 s | Over 24 s | 547,000 |
| | The same, with the emulator's fix below | 4.7 s | 21 s | 219,000 |

So at the design load both releases keep the promise on an otherwise idle core, and the 15 s above were a busy machine's. **The new build was not faster in that case**; it was ready 0.9 s later, probably through its longer warm-up.
At ten times the load the promise is missed: writes take over 1 s for 16 s after the replicas are ready.

**The emulator was part of the 22 s.** Its listen queue held up to 760 connections, since a busy event loop accepted only a few in each turn. 1,619 store requests timed out, and some keys waited over 10 s.
It now accepts on its own thread, and no request failed. I had first suspected the replicas' connection pool.

## Changes to the protocol

Three replicas do not show these. They come from the simulator: eight one-core reference machines with uniform keys and Java clients, all killed, and started 4 s later under their names. Seed 1.

| Change | Writes with a result after 24 s, of 72,000 | Of those failed | Takeovers |
| --- | --- | --- | --- |
| Before | 20,716 | 7,587 | 7,996 |
| **Sealed logs count like standbys**, so that no replica of a restarted fleet is a standby. Before, the earlier half took over all keys | 22,243 | 7,665 | 8,550 |
| **A queued takeover follows the view.** The first replica to be ready had kept the requests of all keys | 30,267 | 7,403 | 10,629 |
| The client backs off after `overloaded`, but only for calls older than 1 s | 30,172 | 7,589 | 10,484 |

The last row gained nothing, because each new call was retried nine times in its first second, every second time through another replica. **The client now waits 0.25 to 2 s after any `overloaded`**, and retries at the owner.
That was run only with six replicas, where the fleet still did not recover within 18 s, so its own gain is not known. It costs a refused write at least 0.25 s.

## Open

**That simulated fleet stays overloaded**: over half of the writes of the first 24 s fail. A reference core needs 2 ms for a takeover, three times that while its JVM is cold, and uniform keys make nearly every write a takeover, so demand exceeds the core.
Refusals, attempts that time out after 3 s, and calls that bypass a silent replica then take most of what is left. A limit on each client's attempts in flight to a replica would bound those; it was not built.
