# No retry sent a webhook that a lossy promotion had parked

Found by an independent tester, a model, on real processes of 0.3.0.

**Cause.** After a loss, an entry without an attempt counts its age from its enqueue time. A retry cleared the first attempt's time, so that rule applied again.

**Fix.** The retry of a parked entry without an attempt stores the present as that time. A further loss then counts from the retry, which precedes any attempt that it drops.

**Test.** `ParkedDeliveryScenarioTest`
