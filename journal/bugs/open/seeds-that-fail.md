# Nine of 20,000 fresh seeds fail

Seeds from 113000000 at fbc577c2 acknowledged 3.3 million writes. None lost a write or applied one twice. `orgledger simulate --seed N --trace` replays each. Only the first was traced, and that in part.

| Seeds | Failure |
| --- | --- |
| 113006256 | **An erasure completes while two runs of a second engine's log still have the content.** The log was sealed as `engine_fenced`. Another replica then deleted its member object without deleting its runs, so nothing finds them again |
| 113008531, 113008902, 113014688 | Unreferenced runs still exist after 2 minutes. Each is also in the log of a second engine, so the cause is probably the same |
| 113002420, 113019372 | In the simulator's workload of restores, the events of an invoice cannot be listed: the recorded events sum to less than its lines. The read is refused, and gives no partial answer |
| 113003301, 113008720 | A read of the past fails because its buckets do not answer. The check may be too strict |
| 113017746 | A write times out in a period in which promise 5 requires an answer |
