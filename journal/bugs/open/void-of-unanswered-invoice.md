# A voided invoice and its replacement were both charged

Found by a developer, a model, while fixing [settled collections](../fixed/ledger/settled-collection-gets-new-id.md). The simulator's check exempted it.

**Symptom.** A `paid` was lost. The operator settled the invoice as `declined`, voided it and billed again: two charges, one recorded.

**Cause.** `void` ignored the unanswered id, and ended the only way to resolve it. The replacement has its own id.

**Fix.** `void`, with or without `write_off`, is refused until the provider has answered, or the operator sends `confirm_not_charged=true`.
The commands have new names, with the old ones as aliases, so an old holder refuses a new replica's request.

**Still open.** An attempt that arrives after a confirmed `void` charges. Only the receiver can stop a request that has left.

| Option, compared on paper | Why not |
| --- | --- |
| The next invoice inherits the id | A replacement and an unrelated invoice are the same request. An unrelated one would be `paid` by the cached answer, without a charge |
| Send a cancellation, and collect the replacement after its answer | It needs a new webhook type in every receiver. One that answers 2xx to unknown types would confirm a block that it has not made, and one that refuses them would prevent every void |
| Refuse the void until 5 minutes after the last attempt, the usual tolerance for `webhook-timestamp` | It stops only a request that has not reached the receiver. One that waits inside the receiver or the provider still charges |
| No confirmation | An invoice whose receiver always fails, or answers another amount, could never be voided, and a wrong invoice would have to be charged first |

No fix exists in the ledger. Take two histories with the same requests and no answer: in one the attempt was lost, in the other it is delayed beyond any chosen time.
The replacement must be charged in the first, and must not be charged under a new id in the second. Its old id would serve both only if the totals are equal and the invoice is
known to be the replacement, and then `collect` on the original invoice already does that.

**Cost.** Invoices that earlier releases left declined need the confirmation. `void` gets 503 between a new replica and an old holder. The stored invoice is unchanged.

**Tests.** `UnansweredCollectionTest.refusesToVoidUnansweredInvoice`, and the simulator's `SettlementCheck` without its exemption.
`chargesOnceWhenUnansweredInvoiceIsVoidedWithConfirmationAndReissued` is an expected failure.
