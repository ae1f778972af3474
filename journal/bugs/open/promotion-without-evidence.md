# A promotion without the primary misses an old detachment and a deleted due marker (open)

An independent tester, a model, found both with the primary, where they are fixed. The rest follows from the code, and has no test.

- [A detachment by 0.3.0](../fixed/operations/old-detachment-permits-promotion.md) leaves nothing in the standby. If no later `replicate` or `promote` has read the primary since, `--primary-lost` succeeds, and the primary's replicas do not poll that standby.
- [A deleted due marker](../fixed/operations/deleted-due-marker-stops-job.md) is restored by the pass over all heads. `--primary-lost` skips that pass, which would lengthen the outage. `fsck` reports the marker.
