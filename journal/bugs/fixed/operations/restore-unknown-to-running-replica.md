# A running replica accepted `paid` without an amount just after a restore

Found by the tools tester, a model. Within 10 s of an import beside a running replica, an invoice of 150 became `paid` by the repeated answer
for a charge of 100.

A replica learned of a restore only from its poll of the `cluster` object, every 10 s.

Each restored key now has a mark in its own state, which needs no poll. Keys that the export lacks still depend on the poll, so the first
restore into a cluster in which replicas have run ends no sooner than 11 s after it has marked the cluster. Reading `cluster` for every new key would
be exact, but adds a request to each creation in every cluster. A replica that cannot read `cluster` in those 11 s learns late for such keys.

Cost: one empty entry in each restored key, which the previous release ignores; one lookup in `isRestored`; and that wait.

Test: `RestoredCollectionTest.needsTheAmountAtOnceAfterARestoreBesideARunningReplica`.
