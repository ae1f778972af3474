# A collection was aborted after 20 s

A tester's lead, reproduced by a developer; each, a model.

**Symptom.** After 260 unanswered collections, another whose provider answered `paid` after 24 s failed with a timeout.

**Cause.** After 20 s a connection needed one of 256 permits for late answers, and was closed without one.

**Fix.** Without a permit it stays open until the attempt's 30 s have passed. The pool has a connection for each attempt.

**Cost.** Such an attempt holds its slot 10 s longer, as one with a permit does.

**Test.** `WebhookSenderTest.awaitsCollectionAnswerWithoutLateConnectionPermit`
