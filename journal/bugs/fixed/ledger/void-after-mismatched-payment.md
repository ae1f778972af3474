# `void` needed no confirmation after a late payment of another amount

- **Found by** the client tester, a model.
- **Symptom.** The provider charged 90 of 100, and answered after the operator had settled the invoice as `declined`. A plain `void` succeeded, so a replacement would charge again.
- **Cause.** The [guard](../../open/void-of-unanswered-invoice.md) asked only whether the id had an answer, and a `paid` that leaves the invoice `open` is one.
- **Fix.** `void` also needs the confirmation if the invoice has a payment.
- **Cost.** None.
- **Test.** `CollectionApiTest.recordsAPaymentThatArrivesAfterTheDecline`.
