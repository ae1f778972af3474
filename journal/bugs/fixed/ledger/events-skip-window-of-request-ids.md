# Events without a timestamp in their request id skipped the rules of events

Found by an independent tester, a model.

**Symptom.** A transaction's event was counted before a migration's `reject_events_before`, and got 503 above `--max-clock-skew`. `Usage.RECORD` with an id without a timestamp saved an event of any future time, which a past read from that time omits.

**Cause.** The request id enforced the window. A transaction checked a copy of it with `getTime`, which lacks the key's floor and makes the write depend on the clocks. Other writes checked nothing.

**Fix.** `Transaction.checkTimestampAge` and `checkTimestampLead` apply the bounds of request ids, and only their rejection depends on the clocks. A transaction calls both, and `Usage.RECORD` the second, since an overdue job records older usage.
A transaction outside the 35 days or the hour keeps its 400 `invalid`.

**Cost.** An application's command can no longer record usage that is over an hour ahead.

**Tests.** `EventWindowTest`, `ClockStepTest.acceptsTimestampInItsWindowWhileTheClocksDisagree`.
