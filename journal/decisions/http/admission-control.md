# Admission by queueing delay

## Problem

The HTTP threads, the submission queue, the router and the takeover queue each limited a count. Requests that waited for cold keys filled those counts, so writes to
loaded keys were refused. One key's expensive requests ran back to back, and delayed all others.

Three replicas with 512 MB and two visible cores each, `s3-standard`, on a machine with a load average of 40 to 50. About 170 small writes a second went to loaded keys. One run each.

| Flood over HTTP, in batches of 200 | Small writes at 725deba | At 33da0db4 |
| --- | --- | --- |
| 30,000 outstanding events for new keys | 1,225 of 1,306 refused; p99 1.2 s | None refused; 218 ms |
| 80,000 outstanding events for one key | None refused; 518 ms | None refused; 204 ms |

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Refuse while the oldest request is late | The signal lags by the delay itself, so the queue drains completely before it admits again |
| Limit all pending requests by their latency, as the HTTP threads did | A slow store, a dead peer and cold keys look like overload, although more requests would cost nothing there |
| **Limit each queue to its rate times a delay, once that delay has lasted** | Needs the peer's service time in each answer |

Expensive keys are deferred and not refused, since a library caller that submits 2,000 slow commands to an idle replica expects them all to be saved.

## Overload of all keys

Three replicas on one core each, 9,000 uniform keys, batches of 100, 280,000 writes/s for 10 s, on the same busy machine. One run each.

| Build | Goodput | Write p99 | Refusal p99 |
| --- | --- | --- | --- |
| Limit in the HTTP threads | 156,000/s | 444 ms | 40 ms |
| Queue limits, congested after three windows | 194,000/s | 991 ms | 311 ms |

The tail came mostly from the burst that is admitted before a queue counts as congested. A window above the maximum delay therefore counts twice. The effect of that on this table is not measured.

## Failures and wrong guesses

- **The cold keys at a peer counted as a queue on its link.** The estimate of requests in service lags a growing backlog, and 290 of 400 simulated writes to loaded keys were refused. The
  link is FIFO, so an answer now proves that all earlier forwards have left it. None was refused after that.
- **The service time grows with the overload**, which admitted more: a simulated flood stayed at 1.5 s. Ignoring it in an overload made real goodput oscillate between 51,000 and
  159,000 writes/s. It now keeps its value from before the overload.
- **The early refusal could hold itself.** On a starved machine, a burst of cold keys was delayed on the links, and 529 of 1,009 small writes were then refused: no new forward could prove
  that the links were free. It now ends after 150 ms without a new forward, and a full queue admits a probe every 50 ms. That fix was run only in the simulator.
- **Any key with 64 pending requests was heavy.** A saturating Zipf load then had 103,000 refusals against 18,000, and needed 11% more CPU for each write.
- **Fewer takeovers for each event on a late thread** lowered the simulated p99 of loaded keys from 419 to 333 ms. The first-second p99 of a crash among 100 replicas rose from 288 to
  332 ms, with about 220 samples, so it was not kept.

## Open

- A flood that saturates its holder delays other keys on the same link by up to about 1 s, until its first burst has drained.
- A Java client sends to the owner, so only TCP slows it down, and its backlog waits in the client.
- Jobs and scans yield memory and the log to writes, but do not use these queues.
