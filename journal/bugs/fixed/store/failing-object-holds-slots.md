# One failing object blocked all takeovers

- **Found by** the damage tester, a model.
- **Symptom.** While GETs of one run got 500, or one shard was down, no other key could be created or taken over, and `/readyz` was 200.
- **Cause.** A takeover kept its slot while it retried without limit. So did checkpoints, merges of request ids, reads without a takeover, the reservations of timers,
  and requests that time out in the store scheduler.
- **Fix.** `FailingObjects` records which objects and shards have only failed for 1 s. Each of those pools releases such work, and `RetryQueue` bounds its requests separately.
  See [Failing objects](../../../../core/README.md#failing-objects).
- **Rejected.** A time limit on slots was not built: on a slow store it would remove the bound when it is most needed. The first version failed reads without a takeover
  for 10 s after a fault had ended (seeds 6100738 and 35101194); now only a failure during the read counts.
- **Cost.** Each first attempt still holds its slot for 1 s, or for the timeout of 3 s. Retries are bounded by memory accounts, and keep their slots once these are full:
  about 200 checkpoints of large keys in a 512 MB heap.
- **Test.** `FailingObjectScenarioTest`. The simulator and the soak test check that slots and pending requests return to 0.
