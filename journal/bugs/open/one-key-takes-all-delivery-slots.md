# One organization's unanswered webhooks delayed all others

Found by the client tester, a model. While one organization had 300 collections without an answer, another's took 28.1 s instead of 0.2 s.

`DeliverySlots` had no limit for a key, so one held all 256 slots until its attempts timed out.

A key now gets a further slot only while it has fewer than are free, and likewise for memory. A waiting key that has slots does not block
those behind it. Granting each key one slot beyond the limit would isolate any number of keys, but break the bound that a receiver is sized for.

Nine keys that each took their share in turn still filled the slots. So a quarter of them is now reserved for keys that have none, and a key gets
a further one while it has fewer than twice the unreserved free slots. One key still reaches 128; in turn, five take the 192 unreserved slots, and 64 more the rest.
Reserving half would need twice as many keys, but halve the attempts of one key.

The restore tester, a model, then filled the memory with six keys and 250 KB payloads, so a quarter of that is reserved too.

Cost: one key has at most 128 attempts in flight, and a few busy keys together at most 192. The first slot that is freed goes to a key without one.

Keys without an answer still took the reserved quarter for each retry, so the delay lasted as long as their receivers were silent. A key whose latest attempt has failed
now waits in a queue of its own, and cannot use that quarter. With 400 silent keys, other keys are delivered at once from the 35th second (`UnansweredDeliveryScenarioTest`).

That leaves the first attempts. No order of grants can pass `deliversAnotherKeyWhileManyKeysGetNoAnswers`. It has 256 attempts in flight before the other key's entry exists, and none ends.
A further attempt must exceed the bound, or end one before its timeout, which does not stop its handler.

So by default the bound is now exceeded, but only on evidence that the receiver is not overloaded. An attempt that is 1 s old is **overtaken** once a later one has been answered within 1 s.
Keys without a permit and without a failure may add as many attempts as are overtaken, up to 1,024 in all. If every permit is held by an attempt of that age, the newest waiting key probes with one more.
`setMaxConcurrentDeliveries` stays a strict bound. A message also leaves its own size of memory free, up to 1 MB, and much smaller ones pass it while attempts are overdue.

| Option | Verdict |
| --- | --- |
| A slow start for each key | It raises the threshold from 70 keys to at most 256, and not at all for keys that had answers before |
| Release the last permits slowly, newest key first | It does not help keys that are due among the silent ones, as at a month's end |
| A bound of 1,024 | A slow receiver would get four times the load |
| **Overflow for overtaken attempts** | Chosen. With 600 silent keys among 600 others, those are answered within 10 s. A receiver that takes 5 s for all has at most 261 in flight |

Cost: a receiver can have 1,024 requests of an outbox open for each replica, and a silent one gets one more each second.

**Open:** about 1,000 silent keys within one attempt timeout reach the overflow limit. Some limit must remain, since each attempt holds a connection.

Tests: `OutboxIsolationTest`, `DeliveryPermitsTest`, `DeliveryOverflowScenarioTest`.
