# An expired answer outlived an erasure of format 1

- **Found by** the tools tester, a model, with processes of all three releases under libfaketime.
- **Symptom.** c3e1efa erased an organization, and 0ae465f then ran for six days. After the upgrade, the erased invoice was in an id page and in each export, and `GET …/erasure` answered 404.
- **Cause.** Runs are dropped whole. The erase request's id went after 24 hours, so `Format1ErasureSearch` found nothing. The invoice's id shared a run with events, which stays for 35 days.

## Fix

- `KeyScan` omits the result of an id in an old run if the id has no timestamp, or one that is below both the key's expiry mark and the window at its last checkpoint.
- The search notes the old runs in which an id without a timestamp has a result. `ExpiredResultRemover` rewrites each without those ids, and only then does a head get
  `format1_erasure_searched`. The latest clock selects the runs. The rewrite has the conditions of a partitioning, which drops the same ids: old by all three clocks, and searched for collisions.

Nothing stored shows that erasure, so the 404 stays. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Keep the ids and remove only their results | A holder whose clock is behind would answer 410 for a key that was never erased |
| Rewrite each run when it becomes old | Steady operation would write every id once more |
| Rewrite within the search's eight slots | It would delay the erasures that the search finds, and take all three merge permits |
| Hide the results in `IdReader.scan` | An import carries a vacant key's rejections over as recent ids, which need their errors |

## An export before the first takeover

A head of an earlier release has no confirmed time, so an export takes its newest run as recent, however old it is. With 0ae465f stopped just after it dropped the erase request's id,
this release's export had the invoice; after a replica had held the key, it did not. The exporter's own clocks would drop live ids during a jump (`journal/bugs/fixed/time/clock-jump-expires-ids.md`).
A `searched_version` above all runs looked like proof that a later run had expired, but an import by 0ae465f sets one too.

The export now keeps such an id as recent, and omits only its result, if the search has selected its run and both the exporter's clock and the store's have passed its 24 hours.
The retry was at first [answered as erased](../operations/format1-export-restores-erased-answer.md), and [now gets `unavailable`](../operations/restore-revives-expired-ids.md), in any run. If both clocks are a day ahead, a live id loses its answer, but is not applied again.
The export cannot tell that from a day that has passed. My first version also trusted the exporter's clock alone on a store without `Date`; a tester, a model, lost 1,078 of 2,764 live answers with it 48 hours ahead.

## Cost

One rewrite of each such run, also in keys that were never erased, and one more head put. A key that is unloaded or moved before its turn is searched again. No format changes.

## Tests

`ExpiredResultRemovalTest`, `Format1ErasureTest`, and `ReusedIdImportTest.exportsResultOnlyWithinTheWindowOfItsId`.
