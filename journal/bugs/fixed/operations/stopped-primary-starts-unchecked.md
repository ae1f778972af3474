# A replaced primary started again while it could not reach its standby

Found by an independent tester, a model.

**Symptom.** The primary's store was down during `promote --primary-lost`. Its replicas started after the outage, could not read the standby, and saved writes that were lost.

**Cause.** A start ignored a standby that did not answer within 5 s.

**Fix.** A replica starts only once each standby has answered, or [two new interval objects of one log](delayed-put-starts-replaced-primary.md) show a running fleet. Otherwise it fails after 20 s. No clock is compared.

**Cost.** While the standby's region is down, a joiner waits for 5 to 10 s, and a stopped fleet, also one of a single replica, needs `replicate --detach --standby-lost`.

**Left.** [Replicas that keep running](../../open/promotion-without-evidence.md), and those that join them.

**Test.** `ReplacedPrimaryTest.refusesToStartWhileStandbyIsUnreachable` and `joinsRunningFleetWhileStandbyIsUnreachable`
