# Restarts of a stuck key's successor postponed the trim of its log

**Found by** the core tester, a model.

**How it showed.** With 10 failing heads, one replica was killed, and then drained 10 s after each restart. The erasures of healthy organizations were still `pending` after 180 s, in two of five runs.

**Cause.** A log is trimmed after seven repeats of each offer. A change of the successor restarted the timeout of up to 12 s without counting a repeat.

**Fix.** Only the first offer and its repeats start that timeout.

**Cost.** A new successor can get its first repeat earlier. A repeat has no records.

**Test.** `DeletedHeadScenarioTest.trimsWhileAnotherReplicaRestartsRepeatedly` failed with the name `f`.
