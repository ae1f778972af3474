# The feed's partitions differ from those of the other commands (open)

Found by an independent tester, a model.

**Symptom.** 92 of 200 organizations were in only one of partition 1/2 of `/v1/changes` and of `/v1/orgs`. The partitions of each are complete and disjoint.

**Cause.** The archive divides keys by the top bits of their hash, and object names have other bits of it.

| Design, not built | Reason |
| --- | --- |
| The feed filters the whole archive by `KeyPartition` | Each of N consumers reads everything, which is what partitions avoid. A consumer that continues a stored cursor would also skip and repeat organizations |
| The listings use the archive's bits | Each partition must list all heads, and partitioned exports of 0.3.0 would not match |
| The archive uses the names' bits | Every stored history file and cursor would need a migration |

The manual claimed that they are equal, and now states the difference.

**Test.** `FeedPartitionTest`, an expected failure.
