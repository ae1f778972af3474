# An import that created nothing marked the cluster as restored

Found by the tools tester, a model. After a backup was imported into the cluster that it came from, with every organization left unchanged,
each new invoice required `amount` in `paid`, and stayed `collecting` although it was charged.

`openForRestore` set `first_round` in the `cluster` object when it opened. `RestoreMarker` now sets it just before the first key is
written, so an interruption still leaves no restored key without the mark. An empty export marks only a cluster in which no replica has run.

Cost: none. A cluster that is already marked cannot be told from a restored one, and stays marked: its receiver must send `amount`, or its
invoices be settled as `paid`.

Test: `RestoredCollectionTest.needsNoAmountAfterAnImportThatCreatesNothing`.
