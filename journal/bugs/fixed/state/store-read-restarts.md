# A store read never ended while a zonal bucket was down

**Symptom.** Seeds 930681 and 77202297 timed out in a store read, about once in 6,500 seeds. No answer was wrong.

**Cause.** A store read discarded its log read whenever the head had changed. With a zonal bucket down, each log read waits 0.5 s or more for that bucket, so a key with two checkpoints a second always had a new head.

**Fix.** Within a round, the log drops only records that a stored head has. The records of the log read therefore continue any later head of that round, and `StoredKeyLoader` applies them to the second head. Only a new round restarts the read.
`model/fencing.pml` checks that. `ZonalScenarioTest.completesStoreReadWhoseLogReadIsSlowerThanCheckpoints` has the case, and the mutant `rule8/records-applied-to-first-head` shows that the second head is needed.

Not chosen: using the second head alone if it has every record that was read. That still restarts whenever the log is ahead of the head.
