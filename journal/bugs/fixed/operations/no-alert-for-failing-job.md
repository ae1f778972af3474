# No alert fired while an invoice job failed

- **Found by** a tester, a model, whose job failed with `confirmation_required` at each attempt.
- **Cause.** `timers_late_total` counts only runs that succeed, and no rule read `timer_failures_total`.
- **Fix.** The rule `OrgledgerFailingJob`, whose range of 70 minutes exceeds the longest backoff.
- **Test.** `deploy/alerts-test.yaml`.
