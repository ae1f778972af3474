# The damaged root of a dead replica stopped the jobs of intact idle keys

- **Found by** a tester, a model: after a kill and one changed bit of that root, 79 of 300 jobs did not run, and no problem was reported.
- **Cause.** The log held partitions of the due index. Nobody could offer them, so no takeover failed, and the monitor probed only after a failure.
- **Fix.** When a log has been sealed or leaving for two polls, each replica probes the partitions that are placed on it, until each has given an answer. That also covers a sealed log with a damaged run.
  The count of unreadable roots would do as a trigger only on the replicas that watch that root.
- **Cost.** Up to 256 probes in the fleet for each log that is not retired within 5 to 10 s.
- **Test.** `IdleJobFaultTest.runsJobsOfIdleKeysWhileRootOfCrashedReplicaIsDamaged`.
