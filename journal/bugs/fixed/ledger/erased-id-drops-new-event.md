# A new event under an erased id was dropped as a duplicate

Found by an audit of the contracts, by a model.

**Symptom.** After an erasure, an event with an earlier id and timestamp but other content got `duplicate`, and was not counted.

**Cause.** The holder [compares no content](erased-id-confirms-content.md) for such an id, and answers with the code `erased`. An event has no result to lose, so that code never reached its sender.

**Fix.** If the id has a timestamp, the caller gets `rejected` with `erased`, for any content. An attempt of the submission that saved the id still gets `saved`.
Other ids keep 410, or `DUPLICATE` with that code in Java: their commands can have effects outside the key, which a caller would repeat after a rejection.

**Cost.** The true retry of an erased event is rejected too, so a batch without the envelope gets 422.

**Tests.** `UnusualInputApiTest.reportsNoDuplicateForNewEventWithErasedId`. The simulator's `ReferenceModel` again requires the rejection of a conflicting write with a timestamp.
