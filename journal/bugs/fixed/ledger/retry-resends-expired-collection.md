# A bulk retry resent collections that the provider had forgotten

Found by the billing tester and the tools tester, both models. Just after an outage or a quarantine of 25 hours, `jobs --retry` resent up
to 879 of 2,000 collections without `--include-parked-collections`.

The guard was in the command, on a listing. A collection that was listed as `failed`, and parked before its retry arrived, got another 20 hours.

The holder now refuses the retry of a collection that is parked or over 20 hours old, in the same write, unless the request has
`confirm_not_charged=true`. The command counts those refusals as skipped.

Cost: a caller of the HTTP API or the library must add the confirmation to retry a parked collection.

Test: `UnansweredCollectionTest`.
