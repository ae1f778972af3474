# A backlog of records starved a standby's first copy

Found by seed 6 of `PromotionScenarioTest`, after unrelated changes had shifted its timing.

**Cause.** `replicate` copied one page of keys after each application of the inbox. With more writes than it could apply, each application took longer than the last, and the copy had not ended after 5 minutes. Imports waited in the same way.

**Fix.** The copies get as much time as the application took.

**Test.** That seed.
