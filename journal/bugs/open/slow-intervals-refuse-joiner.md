# Slow interval puts refuse a joiner while the standby is unreachable (open)

Found by an independent tester, a model, on real processes. It is a regression of [the fix for delayed puts](../fixed/operations/delayed-put-starts-replaced-primary.md).

**Symptom.** One replica runs, the standby is unreachable, and puts under `changes/` take 3 s. Six of six new replicas exited after 21 s with "no replica is running". With 2.2 s they joined within 10 s.

**Cause, from reading.** `RunningLogWatch` needs two consecutive new objects of one log. The holder's put times out after 3 s, so it never starts the second.

**No fix was tried.** The earlier fix stays, since the bug that it removed lost writes.

**Test.** `ReplacedPrimaryTest.joinsRunningFleetWhoseIntervalPutsTimeOut`, an expected failure.
