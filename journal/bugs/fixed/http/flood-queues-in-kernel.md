# A flood of one organization over thousands of connections delayed all others

[A lead](../../open/leads-without-a-fix.md#one-hot-key-collapsed-a-replica) from an earlier list, reproduced on real processes by a developer, a model.

**Symptom.** A replica on one core was offered 70,000 single events a second for one organization, on up to 16,384 connections. A separate client's writes to another took about 2 s.

**Cause.** The replica refused no event, so retries were not the cause, as had been guessed. Its HTTP event loop reads all ready connections in turn, at about 15,000 a second.
That queue is in the kernel, before any admission rule, and a request's organization is unknown there.

**Fix.** A connection sends its next request after its answer. So a loop sends one organization 256 answers to single events in each turn, or as many as it sent without delay.
The flood then waits for answers, and few of its connections are ready at once. If memory is contended, all waiting answers are sent. With 64 a turn, the results were similar.

| Three runs each, of 25 s | The other client's median, by 5 s of the flood | Its slowest write | Saved events |
| --- | --- | --- | --- |
| Before | Up to 2.2 s | 2.2, 2.7, 2.5 s | 527,000; 438,000; 477,000 |
| After | Up to 0.13 s | 0.29, 0.46, 0.67 s | 428,000; 437,000; 438,000 |

**Cost.** That flood saves about 10% fewer events. With 4,000 writes outstanding on 50 Zipf keys and two cores, two runs each gave 21,000 writes a second before and after,
and the p99 rose from 246 and 268 ms to 281 and 287 ms.

**Not covered.** Batches ([fixed later](flood-of-batches.md)) and the other routes, whose waiting answers could hold much memory, and pipelined or new connections.

**Test.** `EventFloodTest`, `AnswerPacerTest`.
