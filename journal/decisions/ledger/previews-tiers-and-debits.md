# Invoice previews, tiered prices, and events in transactions

**Problem.** A review of 0.2.0 as a billing system found that seeing an invoice's total consumed a number, that only flat prices were accepted, and that a prepaid debit and its usage event took two requests.
No option below was measured; they were chosen by what a wrong invoice would cost.

## Preview

| Option | Verdict |
| --- | --- |
| A second, read-only implementation of billing | It would repeat the logic of deferred and returned usage, format 1 and run claims, and could differ |
| A command that ends with a rejection | A rejection is saved and takes a version |
| **A query that runs the creating command on a discarded transaction** | Chosen: `StateView.callInDryRun` |

The preview has the next number, which is not reserved. It does not check the limit on an organization's state.
`invoices/preview` would have hidden an invoice with the id `preview`, so the router selects among matching templates by method.

## Tiers

Tiers apply to the quantity of one line. Its sum is rounded once; rounding each tier would make the amount depend on how a range of one price is divided.

| A negative quantity | Verdict |
| --- | --- |
| Has the first tier's price | With a free first tier, the customer silently loses the credit |
| Stays unbilled | It is then credited at the next period's last tier, which can also be free |
| **Gets `confirmation_required`** | Chosen. A job fails visibly until a caller's invoice replaces its run |

`UnitPrice.price` is empty for a tiered price, so a holder of 0.2.0 rejects the request. That alone is not enough: it would show a stored line without its tiers, and fail the runs of a stored job.
So new tiers need feature level 3. A run does not check the level, because a holder can learn of the rise late.

Not built: fixed fees in a tier, which need a line for zero usage, and tiers that span invoices.

## Event operation

A write has one request id, so the event has no id of its own, and an `id` member is refused. A change record has one `event`, so a transaction has at most one.
The timestamp is required: past reads take the event from the recorded input, and the meter's entry does not show the time of a late event.

The stored usage has the format of 0.2.0, so the operation needs no feature level. It is version 2 of the command, which a holder of 0.2.0 answers with `unavailable`; version 1 would save a rejection under the idempotency key.

**Tests.** `InvoicePreviewApiTest`, `TieredPriceApiTest`, `TransactionEventApiTest`
