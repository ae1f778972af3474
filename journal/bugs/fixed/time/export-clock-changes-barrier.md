# An export's clock prolonged or disabled the delivery barrier

Found by an independent tester, a model.

**Symptom.** A killed export whose clock was 10 minutes ahead blocked all transfers for 11 minutes. A clock over a minute behind stored an expired barrier.

**Cause.** The export computed the expiry from its clock, and each replica compared it with its own.

**Fix.** Both use the store's `Date`. The format is unchanged.

**Rejected.** If each replica counted a minute from the last change of the entry, a killed export's entry would block every new replica for a minute.

**Tests.** `DeliveryBarrierLeaseTest`, `DeliveryBarrierTest.measuresTheLeaseWithTheClockOfTheStore`.
