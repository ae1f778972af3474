# Promise check of release 0.4.0

A model that wrote none of the product's code did this check. **No run violated a promise.**

## Method

Fifteen runs used commit `be2b6215`. Up to four unchanged replicas and S3 emulators ran as separate processes on one machine. Clients recorded their requests and responses for three checkers.

- Eight runs replayed 110,513 saved writes and 59,177 reads against a sequential model. Their 275 faults included kills, restarts, pauses and partitions of up to 30 s, store errors and delays, and emptied zonal buckets.
- One run destroyed a zonal bucket and killed a replica.
- Two runs upgraded 0.3.0 by a rolling deploy and `migrate`, one with zonal buckets.
- Four runs promoted a standby under load, after faults, and resent every write. Two used `--primary-lost`.

Six more runs passed at `dc1440b2`, which reverts one change to the feed: two model replays (33,015 writes, 46 faults), a destroyed zonal bucket, an upgrade (5,052 writes, none failed) and both promotions. No later commit was checked.

The checkers detected all 24 deliberate corruptions of records, such as a lost write and a double charge.

## Results at `be2b6215`

| Promise | What checked it | Result |
| --- | --- | --- |
| No saved write is lost | Model replay; 5,513 store reads after all replicas were killed | Held |
| One history, with non-decreasing rounds | Versions and rounds in responses and the feed, not the store's puts | Held |
| One writer for each version | 110,513 saved writes | Held |
| Store reads are fresh, other reads linearizable | 59,177 reads, counting each exported or listed organization | Held |
| Every key accepts writes after 10 s of stable membership | 3,142 writes, 10 s after all replicas were ready | Held |
| A retry applies once, with the first result | 100,285 repeated responses | Held |
| A refused write is never applied | 48,602 refusals | Held |
| Totals are exact, usage is billed once, transactions keep their bounds | Model replay; the mock provider's charges | Held |
| Jobs run once, without traffic | 2,215 jobs of idle organizations | Held |
| Webhooks are signed, follow their write, and keep their id and body | 1,737 deliveries | Held |
| A transfer is credited or refunded once | 4,719 transfers; final balances | Held |
| Past reads are exact; the feed has each change once | 1,039 past reads; 104,412 changes | Held |
| Erased content leaves responses and objects within 2 minutes | Retries, reads and bucket scans | Held; the slowest timed erasure took 84 s |
| Losing one zonal bucket loses no write | 8 losses | Held |
| No write fails in a rolling upgrade | 11,383 writes; 408 totals | None failed; all exact |
| `promote` loses nothing; `--primary-lost` only writes after its cut | 23,074 writes that had to survive | Held; 2,145 later writes were lost, and counted once when resent |
| An export restores state and request ids | 2 imports | Held |
| Clock faults, deduplication windows, cron, job edits, tiered prices, point-in-time restores, library commands | | Not checked |
| Damaged objects, tokens, encryption, input limits, overload, releases before 0.3.0 | | Not checked |
| 400 replicas, 150,000 writes a second, 20 MB states; S3, MinIO, Azure | | Not checked |
