# The soak sometimes exceeds its latency bound

CI checks again that the p99 of the soak's small writes is at most 300 ms. At fe5156d6 it was 311 ms on an otherwise idle machine with 32 cores, and that failed `.ci/run`. Every total was exact.

Four more runs of that build gave 213 and 262 ms, and 199 and 284 ms with `ORGLEDGER_HISTORY_RETENTION=0`. So the margin is smaller than the variation between runs, and they show no effect of the change history.

The 56 slow writes of the failed run fell in seven different seconds, near bursts of invoices, values and listings, and the kill. They were not traced. The bound is unchanged.
