# No alert fired while all replicas were down

- **Found by** two testers, both models, with `promtool` and with a Prometheus server.
- **Cause.** A failed scrape makes its series stale, and `sum(orgledger_ready) == 0` has no result without a series.
- **Fix.** The rule fires for each job that had the series within a day, and has no ready replica now. `up` would miss targets that service discovery has removed.
- **Cost.** The alert of a cluster that is shut down for good lasts a day, and that of a longer outage ends then.
- **Test.** `deploy/alerts-test.yaml`, which CI runs with `promtool`.
