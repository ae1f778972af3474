# A replica that was paused during an accepted zonal loss repeated invoice numbers

Found by an independent tester, a model. A second replica was stopped while `--accept-data-loss` ran, and its next read of `cluster` took 4 s. It took over the dead log's keys, and 4 of 4 organizations issued number 2 again.

The command checked only the replicas that answered its challenge, and cannot tell a paused one from a dead one.

A replica with zonal buckets now trusts the epoch for 20 s from the start of the read, and the command waits for 21 s. Without that lease, `findLossyRestoreTime` gives `unavailable`.
An epoch in the sealed root was rejected without a build, since a second handoff would miss it.

Cost: the command takes 10 s longer. A replica with zonal buckets that cannot read `cluster` for 20 s, also because it is damaged, refuses invoices, transfers, job edits and writes of entries until it can.
The lease assumes a monotonic clock that runs during the pause, which that of a suspended machine does not. At first a replica without zonal flags had no lease, although it can take over the same keys. A replica with the flags now sets `has_zonal_buckets` in `cluster`, which gives every replica the lease, and other clusters keep their availability. That misses a replica whose last read precedes the first such start.

In the case of the tester, the delayed read never completes, so invoices get 503 until the delay is removed, and then skip their range.

Tests: `AcceptedDataLossTest`, and `MUTANT_NUMBER_WITHOUT_LEASE` in `loss.pml`.
