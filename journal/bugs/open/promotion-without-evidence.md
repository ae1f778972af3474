# What a promotion without the primary cannot know (open)

Independent testers and developers, all models, found these. Each argument gives two executions in which a process has the same inputs, but must act differently.

| Limit | The same inputs | Designs that were considered, and not built | Test |
| --- | --- | --- | --- |
| [A detachment by 0.3.0](../fixed/operations/old-detachment-permits-promotion.md) | It writes nothing to the standby, whose objects equal those of a standby whose `replicate` has stopped | A limit on the cut's age would refuse the standby of a region that has been down that long | `StandbyLossScenarioTest` |
| A replaced primary serves while it cannot reach the standby | The promotion sends it nothing, so it sees what it sees in an outage of the standby's region | A lease on the standby's `cluster` stops the primary in every such outage, so a standby would lower the availability. A lease only at a start, or after an outage of its own store, still misses a partition. No collection starts either way, since that waits for the cut | `ReplacedPrimaryTest` |
| A late head put of 0.3.0 | That process reads nothing more before its put, and the put is valid | None: its code cannot change | None |
| An effect without its cause, through another process | That process gets a request without a causal time, as from any caller | Delaying every internal outbox until the cut has its write costs 10 s for each delivery, and stops them with `replicate`. Passing the time needs a new field in the HTTP API and in each handler | None |
