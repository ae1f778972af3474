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

Tests: `OutboxIsolationTest.deliversAnotherKeyWhileOneKeyGetsNoAnswers`, `DeliverySlotsTest`.
