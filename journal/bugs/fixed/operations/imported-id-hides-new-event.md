# A new event under an imported id was dropped as a duplicate

Found by the tools tester, a model.

**Symptom.** A migration listed an id with a timestamp 20 days ago. A new event with that id and the current time got `duplicate`, and was not counted.

**Cause.** An id without content matched every request, although its timestamp is stored.

**Fix.** If both have a timestamp and those differ, the answer is `id_conflict`.

**Cost.** A migration must list each event's exact timestamp.

**Test.** `ReusedIdImportTest.refusesImportedIdWithAnotherTimestamp`.
