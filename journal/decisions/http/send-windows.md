# A backlog waits at its sender

## Problem

An [overloaded fleet stayed overloaded](../../bugs/fixed/http/overload-outlasts-its-cause.md). No benchmark showed it, so `benchmarks/overload.sh` came first:
five one-core replicas with 512 MB, 20,000 keys of the full sizes, events with 400 random bytes in batches of 10, one listing of 100 KB for each 200 writes, and retries after 0.1 to 6.4 s for up to 30 s.
The store and the generator share three cores. The machine's other cores were busy throughout. In a closed loop, release 0.3.0 saves 20,400 writes/s.

## The trace

Release 0.3.0, with 10,000 writes/s and 10 s of 40,000. The sums are of five replicas.

| | Before | 10 to 30 s after the burst |
| --- | ---: | ---: |
| Acknowledged writes a second | 10,000 | 3,000 to 3,800 |
| Forwards a second | 8,100 | 15,000 to 21,000 |
| Timeouts inside replicas, a second | 0 | 2,200 to 4,900 |
| Page reads a second | 400 | 2,500 to 3,600 |
| Pending requests on the fullest replica | 600 | 11,000 to 18,000 |
| Garbage collector, percent of five cores' 500 | 10 to 30 | about 200 |
| Most heap after a collection, MB | | 510 of 512 |

1. **The backlog was on the links.** In a longer burst, each replica held 29 to 56 MB in `peer_output`, and the slowest 1% of the writes spent 8.1 of 9.6 s in the stage `forward`. The protocol threads' own delay stayed below 0.4 s.
   `QueueLimit` admits at least 1,024 forwards for each peer, which at these rates is seconds.
2. **The limit counted calls, not their copies** (from the code). A resend added a copy to the same link, and a timeout freed the call's count while its copies stayed. A forward's timeout is relative, so each copy arrived with a fresh one.
3. **Answers and stream batches waited on the same links.** Segments fell from about 80 a second to none, so every log committed its own root.
4. **Reads were exempt from the early refusal**, and each copy of a read runs again. That is the probable source of the page reads: the filters kept their 19 bits, and a typical write spent 5 ms in `load`.
5. **The backlog filled the heap**, so the collector took two fifths of the CPU, which lengthened the backlog.

A slow join was real, but did not sustain these overloads: in a deploy, the fullest replica had 6,800 keys of a fair 4,000.
With the history off (feature level 2), the same replicas saved 30,000 writes/s, so the history of properties costs a third of the capacity or more. The stream, relays and weights were not switched off, and release 0.2.0 was not run.

## Options

| Option | Result |
| --- | --- |
| Lower the minimum of `QueueLimit` | Not built. It only estimates a link's backlog, and cannot take back what is on the link |
| Stamp each message with the sender's clock, and drop late forwards at the holder | Not built. A clock that stops, as in a suspended machine, would make a link refuse everything, and answers would still wait |
| Serve the newest call first in the client | Not built. It starves the oldest calls of a caller with a closed loop |
| **A window of unread requests on each link** | Chosen. Release 0.3.0 already sends receipts to peers, so it works from feature level 3 on. A client uses it with replicas of 0.4.0 |

A response counts as a receipt for all earlier requests, so a link with few requests has no further packets. Messages to a peer are now split at 60 KB, since a receipt would overtake those on the connection for large messages.

## Results

A burst is 10 s at twice the capacity. "Recovery" runs from the end of the trigger to the usual latency; at half load, the callers' backlog of such a burst needs about 20 s.
A write has failed after 30 s of retries. Every total was exact. Each figure is one run, and there was no time for three of each. The runs of the fix are of successive builds with the final limits.

| Case | Release 0.3.0 | With windows |
| --- | --- | --- |
| `burst`: writes/s during it; recovery; failed writes | 8,800; none; 374,057. A second run also stayed at 4,000 | 19,400; 14 s; 0 |
| `starve`: the same | 8,100; none; 24,830. 6,300; none; 84,782 | 9,400; 1.9 s; 0. 10,000; 0 s; 0 |
| `cold-burst`: the same | 8,700; none, and falling to 5,000 writes/s; 251,292 | 9,500; over 30 s, at 22,000 writes/s; 23,419 |
| `burst --interface client` at 17,500 writes/s: the same | 32,800; none, and falling to 11,000 writes/s; 185,017 | 31,400; 25 s; 77 |
| `short-drains` at 13,000 writes/s: p99; failed writes | 44 s; 93,607 | 2.9 s; 0 |
| `deploy`: handoff p99; refusals | 487 ms; 0 | 447 ms; 0 |

The main path's cost, against the commit before the change:

| Case | Before | After |
| --- | --- | --- |
| Three two-core replicas, batches of 100 over HTTP, closed loop: thousand writes/s | 135, 142, 138 | 140, 139, 140 |
| Refused attempts in those runs, with their cold start | 1,327, 1,300, 697 | 10,319, 1,900, 7,814 |
| The same through the Java client | 150, 155 | 155, 160 |
| Simulated deploy of 16 replicas, three seeds: handoff p99 in ms | 92, 90, 92 | 91, 90, 91 |
| Simulated restart of all 16, one every 2 s: failed writes | 10,335 | 530 |

An earlier pair on a busier machine, against release 0.3.0, had 109 against 124 over HTTP, and 130 against 146 through the client.

| Change | Its own gain |
| --- | --- |
| Windows between replicas | `burst`: from 8,800 to 15,600 and 16,800 writes/s, with a recovery. `starve`: 10,000 |
| Early refusal of reads, with responses as receipts | `burst`: 22,500. Listings had taken about a fifth of the CPU |
| The early refusal at 0.5 s, in place of 150 ms | `burst`: 19,400, on a busier machine. It trades latency in an overload for fewer refusals in a short one |
| The client's window | A simulated holder at twice its capacity: from 0 to 550 writes/s |
| Refusal of forwards at half of their timeout | A simulated batch of 8,000 has no `unknown` outcome |
| The client's memory share | Of 1,200 simulated writes to a healthy replica, all are saved in place of 828 |
| Relief of a saturated holder | A simulated joiner has all 1,000 keys after 8 s, in place of 304. No real run isolates it |
| No resend into a full window | No gain in load, since such a resend would wait in the queue. It keeps the reports of a silent peer, and has no test |

Three one-core replicas that lose one at 55% of their capacity still need 25 s to recover, and refuse more attempts meanwhile: 416,717 against 93,295. Overlapping restarts failed the first attempt of 6% of the events, against 14%.
[Their CPU is short](../../bugs/open/key-moves-saturate-cores.md), but most of those refusals were [needless](admission-queue.md).

## Failures and wrong guesses

- **A client window of at least 256, and a fixed second as the least remaining timeout.** A tenth of a core needs 400 ms for that window, so the client bypassed the replica as silent, and 3,224 of 24,000 simulated writes ended as `unknown`. With 64, and three times the mean attempt, none did.
- **An initial window of 256** never filled among 30 replicas, and changed nothing there. Starting at the minimum, with responses as receipts, halved the p99 during one replica's starvation, from 9.6 to 5.2 s.
- **Refusing at a backlog of 150 ms** refused 5,755 attempts in a deploy with short drains at half of the capacity, which release 0.3.0 had only delayed. The limit is now 0.5 s.
- **The mutant `overload/client-bypasses-every-silent-replica` survived**, since the windows end its overload within 3 s. Its test now also checks the first second: 203 ms against the mutant's 1,091.
- **Detecting a saturated holder** by the delay of a queued task, or by the process's CPU load, left the simulated join at 40 keys a second. With windows the task queue is short, and a shared core shows little load. The lateness of timers shows both.

## Open

- **A holder does not refuse by itself.** Windows of 16 bound its backlog at 6,400 among 400 replicas, and at 64 for each Java client. With 30 simulated replicas that were all slowed for 18 s, through the HTTP interface but without its early refusal, the median write still took 15 s, and the p99 needed 9 s afterwards. It could refuse what arrives after the first 150 ms of a pass through its event queue.
  `SlowHolderScenarioTest` shows it: among 100 replicas, 3,245 of that holder's 10,000 writes end as `unknown`, and 1,782 are saved. Other holders' writes take at most 173 ms.
  **Failed attempt:** windows that shrink to 2 or 4 after a receipt of over 1 to 3 s. That halved the unknown outcomes, but only 487 writes were saved, probably since each packet then had fewer requests.
- **Cold keys take most of the CPU of a burst.** Loaded keys are refused with them, since the early refusal does not know the keys.
- **Retries compete with new writes.** Latency is normal once the callers' backlog has drained, which takes as long as the spare capacity needs.
- **The collector takes a third of the CPU at saturation**, since a full page cache keeps the heap above the threshold for marking. A cache of 120 MB in place of 179 took 32% against 35% in one run, with as many cycles of marking.
- Requests that wait for pages pass no `QueueLimit`. The estimates of `QueueLimit` for links are now needed only at feature level 2 and for heavy keys.
