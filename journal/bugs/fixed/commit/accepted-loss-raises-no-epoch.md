# After an accepted zonal loss, an invoice repeated a number, and was paid for more than its charge

Found by two independent testers, both models. Two invoices got the number 2. A lost invoice of 100 was created again for 150, had the same webhook id, and became `paid` without a further charge.

The declaration recorded no loss, so keys neither skipped numbers nor required a payment's `amount`, and a pending webhook's age ignored the lost attempts.

`LossAnnouncement` now raises the loss epoch before the declaration, waits for the replicas' poll of `cluster`, and refuses if a running log's root still states an earlier epoch (rule 63). It does so only if an attached log has stopped.

Cost: the declaration takes 17 s. Afterwards every organization has a gap in its invoice numbers, and the receiver must send `amount`. Below feature level 4 the command only waits, since roots of 0.3.0 state no epoch.

Test: `AcceptedDataLossTest`.
