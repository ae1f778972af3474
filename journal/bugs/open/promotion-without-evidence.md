# What a promotion without the primary cannot know (open)

Independent testers and developers, all models, found these. Each argument gives two executions in which a process has the same inputs, but must act differently.

| Limit | The same inputs | Designs that were considered, and not built | Test |
| --- | --- | --- | --- |
| [A detachment by 0.3.0](../fixed/operations/old-detachment-permits-promotion.md), with a primary that does not answer | It writes nothing to the standby, whose objects equal those of a standby whose `replicate` has stopped | A limit on the cut's age would refuse the standby of a region that has been down that long | `StandbyLossScenarioTest` |
| A replaced primary keeps running while it cannot reach the standby | The promotion sends it nothing, so it sees what it sees in an outage of the standby's region | A lease on the standby's `cluster` stops all writes in every such outage. [A stopped fleet does not start](../fixed/operations/stopped-primary-starts-unchecked.md), and no collection starts, since that waits for the cut | `ReplacedPrimaryTest` |
| A late head put of 0.3.0, before the key's next takeover | That process reads nothing more before its put, and the put is valid. It can land after the replicator's last read of the head | None: its code cannot change. [Permits](../../decisions/ownership/head-writes-and-history.md) were built, and failed | `ReplicationScenarioTest` |
| An effect without its cause, through another process | That process gets a request without a causal time, as from any caller | Delaying every internal outbox until the cut has its write costs 10 s for each delivery, and the cut could still have a completion without its effect. Passing the time needs a new field in the HTTP API and in each handler | `OutboxCausalityScenarioTest` |
