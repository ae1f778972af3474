# Many conditions, or many overlapping invoices, made a request fail

Leads from a model's reading of the code, which a developer, a model, then tried.

| Lead | Result | Fix |
| --- | --- | --- |
| Conditions on large values time out | On real processes with S3's latencies, 114 values of 40 KB took 3.1 to 3.4 s, and 400 got 503. `prefetch` loads only leaves, so each value cost a round trip | `StateView.prefetchValues` loads them in parallel: 0.5 and 0.7 s, in one run. It costs each condition one more lookup |
| `events?invoice=` fails with over 1,024 overlapping invoices | Only for invoices from below feature level 4, whose records were all read at once | It reads 32 at a time |
| Daily windows scan all invoices again after each page miss | Not reproduced: 0.3 s with 5,000 invoices of 1 KB, and 1.5 s with 30,000 | None |

**Tests.** `LargeRequestTest`.
