# An erasure by a timer kept that timer's input

**Found by** an independent tester, a model, on real processes.

**Symptom.** An application scheduled a command that calls `clearKey`. After the erasure was complete, the feed and a history file still had the timer's input.

**Cause.** A record has its command's input, and the record of the erasure is the one that stays. Unlike a request's input, a timer's was stored in the key.

**Fix.** The record of an erasure without a request has no input. Earlier records keep theirs until they expire.

**Test.** `ErasedRecordTest.recordsNoInputOfTimerThatErasesKey`
