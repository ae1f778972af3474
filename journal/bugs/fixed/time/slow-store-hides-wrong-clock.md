# A slow store hid a wrong wall clock

Found by the clock tester, a model.

**Symptom.** While every response of the store took over 2 s, a replica with a wrong wall clock billed early, or rejected a current event.

**Cause.** `ServerClock` discarded the `Date` of each such response.

**Fix.** A slow response bounds the store's time by its round trip. A wall clock outside the bounds is replaced by the lower one. A recent fast response takes precedence.

**Cost.** Such a replica's time lags by up to one round trip. A response that takes over 50 s is still discarded, since it may span a jump of the monotonic clock.

**Test.** `ServerClockTest.usesDateOfDelayedResponseOnlyIfItContradictsWallClock`.
