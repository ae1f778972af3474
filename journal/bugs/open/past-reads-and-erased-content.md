# Wrong past reads, and content that outlasts an erasure (open)

Independent testers, all models, showed these on real processes of 0.3.0. No fix has been tried. Each test is an expected failure.

## Leaks

| Symptom | Cause | Test |
| --- | --- | --- |
| A receiver cannot be erased | `clearKey` writes every receipt again | `ReceiptErasureTest` |

## What other fixes have left

Their developers, models, noticed these.

| Symptom | Cause | Test |
| --- | --- | --- |
| A condition on a lost version matches another value | Versions repeat after a loss | `RestoredRequestTest`, for the restore of an export |
