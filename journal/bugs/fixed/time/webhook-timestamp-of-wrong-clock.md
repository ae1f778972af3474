# A holder with a wrong clock collected nothing

**Found by** the tools tester, a model. One of two replicas had a clock that was 10 minutes off. A provider with the usual tolerance of 5 minutes refused all 100 of its attempts, and 20 of 40 invoices stayed `collecting`.

**Cause.** `WebhookSender` signed the wall clock's time, which the replica otherwise ignored.

**Fix.** Even attempts have the replica's corrected time.

**Rejected.** Using that time for every attempt. Replicas that start beside a store with a slow clock follow it, so the whole fleet would then collect nothing.

**Cost.** While a clock is wrong, a webhook can need one more attempt.

**Test.** `WebhookResponseTest.alternatesTimestampBetweenClocksThatDisagree`.
