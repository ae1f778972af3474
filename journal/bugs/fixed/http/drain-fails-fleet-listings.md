# A deploy failed fleet listings

Found by the client tester, a model.

**Symptom.** Behind nginx, `/v1/orgs`, `/v1/jobs` and `/v1/deliveries` got 503 from draining replicas.

**Cause.** They required readiness, which a drain ends although the replica still serves.

**Fix.** They are refused only for the other reasons.

**Cost.** None.

**Test.** `AnswerPositionTest.listsFleetWhileDraining`
