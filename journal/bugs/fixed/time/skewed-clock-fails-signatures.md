# A skewed clock failed all store requests

**Found by** a tester, a model, with a mock of Azure: 20 minutes of skew made 5 of 5 events time out, while `/readyz` stayed 200.

**Cause.** S3 and Azure refuse a signature whose time is 15 minutes off, and the signers used the host's clock.

**Fix.** After a 403 whose `Date` is over a minute from the signing time, `SigningClock` corrects that time, and the request is retried. Signing by every `Date` was rejected:
a proxy with a wrong clock would then break requests that work.

**Cost.** One refused round trip after each step. For 10 s after a correction, a 403 for wrong credentials counts as transient.

**Test.** `S3ResponseTest.signsWithTimeOfStoreThatHasRefusedTimeOfHost`.
