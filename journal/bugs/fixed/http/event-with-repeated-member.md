# An event with a repeated member was saved

Found by the client tester, a model.

**Symptom.** `"quantity": null, "quantity": 5`, two `properties`, and a repetition inside `properties` were accepted.

**Cause.** The streaming parser noticed a repetition only by an earlier scalar value.

**Fix.** It records each known name, and `ContentHash` compares the hashes of an object's names. Jackson's own check would refuse
the whole batch.

**Cost.** One small array for each object in `properties`.

**Test.** `LedgerServerTest.rejectsEventWithRepeatedMember`
