# A cold start kept commit streams apart for five minutes

- **Found by** a model that measured change history.
- **Symptom.** Two runs of three real replicas had 2 or 3 streams where one sufficed: segments cost $0.45 and $0.65 per million writes instead of $0.22.
- **Cause.** In a cold start every replica has a backlog for some seconds. The group moves from one to the next, and `BacklogMonitor` marked each as busy for five minutes. A busy writer refuses merges, so once all were marked, any split lasted that long.
- **Evidence.** In five traced runs of `failover.sh steady` with three replicas on shared cores, two replicas (four runs) or all three (one run) were still busy at the end, with under 8% of late samples. None of these runs had a lasting split, so the symptom itself is reproduced only in the simulator.
- **Fix.** The busy time starts at 10 s, and doubles while the backlog recurs. In two real runs no replica was busy at the end. [busy-writer](../../../decisions/commit/busy-writer.md) has the cost.
- **Not explained.** A zonal run of debits with seven streams has no trace. Its writers may have had a lasting backlog, which this fix does not change.
- **Test.** `WriterChoiceFleetTest.mergesStreamsAfterTransientBacklogOfEveryReplica`, `BacklogMonitorTest`.
