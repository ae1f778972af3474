# One organization's unanswered webhooks delayed all others

Found by the client tester, a model. While one organization had 300 collections without an answer, another's took 28.1 s instead of 0.2 s.

`DeliverySlots` had no limit for a key, so one held all 256 slots until its attempts timed out.

A key now gets a further slot only while it has fewer than are free, and likewise for memory. A waiting key that has slots does not block
those behind it. Granting each key one slot beyond the limit would isolate any number of keys, but break the bound that a receiver is sized for.

Cost: one key has at most 128 attempts in flight. Nine keys that each take their share in turn can still fill the slots, and the first slot that
is then freed goes to a key without one.

No order of grants can pass `deliversAnotherKeyWhileManyKeysGetNoAnswers`. It has 256 attempts in flight before the other key's entry exists, and none ends.
A further attempt must exceed the bound, or end one before its timeout, which does not stop its handler.

Test: `OutboxIsolationTest.deliversAnotherKeyWhileOneKeyGetsNoAnswers`.
