# A standby kept duplicated puts of erased content, and expired ids

Found by their developer, a model, by reading.

**Cause.** Sweeps and the expiry of request ids are a holder's timers, and a standby has no holders. It made checkpoints only for change records.

**Fix.** `replicate` stores `standby/sweeps/TEXT.TIME` before its archive applies an erasure. 1 and 30 minutes after it has seen the erasure complete, it sweeps the key's pages in a new round, the archive and the inbox. The name has no due time, since the completion can be much later than the put. A promotion turns the remaining markers into due markers, so each key gets a holder, which continues the sweeps.
A daily pass over the heads makes a checkpoint of each key with due ids.

**Cost.** One LIST a minute, three head puts and markers for each erasure, and one get for each key and day: $0.80 for 2 million.

**Left.** Nothing sweeps the inbox after a promotion. A process that restarts within every hour expires no ids.

**Tests.** `ReplicationScenarioTest.sweepsFileThatDuplicatedPutStoresInStandby`, `ErasedContentScenarioTest`
