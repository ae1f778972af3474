# A settled collection was charged again under a new id

Found by the billing tester, a model, on real processes. The lost answer was a known issue, which the simulator's check exempted.

## How it showed

- A holder was paused for 33 s in a billing run. The operator saw that the provider had never received the ids, settled them as
  `declined`, and collected again. The holder resumed and sent the old ids: 35 to 126 of 400 invoices were charged twice.
- A slow `paid` was lost with its replica after such a settlement: two charges, one recorded.

## Cause

Each `collect` derived a new webhook id. That is safe only if the earlier id can never be charged, and a 30 s deadline stood in for that proof.

## Fix

Only the provider's `declined` allows a new id. The invoice keeps a `CollectionRecord` of its last id, with the body's timestamp and the
first attempt's time, and `collect` enqueues that id again with its original age. After 20 hours it needs `confirm_not_charged`. `pay`,
`void` and erasure send nothing. A `declined` for a resent id may be the provider's cached answer, so one new id follows it; otherwise
a customer who had fixed their card would not be tried.

An invoice without a record counts as unanswered since its creation. The two commands have new names, with the old ones as aliases, so
that an old holder refuses a new replica's request.

The billing tester found two faults in that inference. A provider that compares bodies refused the resent id for good, and after a
restore the earlier release may already have charged the next id. Such an invoice now needs the confirmation after a restore too, and
a confirmed `collect` gives it the next id, unless this release has already resent the old one (`LedgerValuesTest`).

| Rejected option | Why |
| --- | --- |
| Only a clock check before the send | A pause can follow any check. It is [added too](delayed-webhook-send.md) |
| Refuse `declined` until the provider answers | An invoice whose receiver always fails could never be voided |
| A new id if no attempt is counted | A restored export does not show the attempts after it |
| Keep the outbox entry, parked | `jobs --retry` and older releases would resend it for an open or void invoice |
| A new command version | A retry across the upgrade would get `id_conflict` |

## Cost

About 55 bytes on each collected invoice. Invoices that earlier releases left declined need a confirmation once, after 20 hours, and
their resent body has another `timestamp` unless the collection began with the invoice. `collect` gets 503 between a new replica and an
old holder. A request through an old replica to an old holder still gets a new id.

## Tests

`UnansweredCollectionTest`, `CollectionUpgradeTest`, `RestoredCollectionTest`, and the simulator's `SettlementCheck` with the mutant
`settled-collection-gets-new-id`. The acceptance test's settlement scenario checks it from the provider's side: 33 violations in 30 s at
0ae465f, and none in 150 s with the fix, over 81 settlements.

## What remains for invoices of earlier releases

In both cases, two histories leave the same bytes.

| Stored | Histories | Why no choice serves both |
| --- | --- | --- |
| A declined invoice | Its collection began at any time after its creation | Only the deleted outbox entry had that time. A new id would avoid the refused body, but charges twice if the old id's `paid` was lost |
| A restored `collecting` invoice, settled in the pause | The earlier release went on to id 2, which was paid; or an attempt of id 1 is still delayed | Sending id 1 charges twice in the first, and id 2 in the second. Id 2 is sent, since the second needs a request that outlasts the restore and the operator's lookup |

`LedgerValuesTest` and `RestoredCollectionTest` each have one of them as an expected failure.
