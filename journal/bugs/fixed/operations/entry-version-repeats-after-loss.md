# After a loss of writes, an `entry_version` condition matched another value

Found by an independent tester, a model. A caller had read 90 at `entry_version` 2, which a promotion dropped. Another saved 5000, also at 2, and the first caller's condition then overwrote it.

`entry_version` was the key's version, which repeats. It now adds the key's loss epoch in microseconds.

Cost: after a loss, `entry_version` is above 10^15 and differs from the response's `version`. A resent condition on a dropped write gets 409. A write of an entry also reads the key's restore mark.
The acceptance checker's `EntryModel` now requires one such offset for all of an organization's writes after the cut.

Test: `RestoredRequestTest.failsConditionOnLostVersion`.
