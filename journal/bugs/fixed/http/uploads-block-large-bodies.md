# Steady uploads got large transactions refused

- **Found by** the tester of the [large body fix](large-bodies-livelock.md), a model.
- **Symptom.** During seven uploads of 8 MB at 300 KB/s, 5 of 14 transactions of 10 MB got 429 on a 512 MB heap.
- **Cause.** That fix counted unfinished uploads toward its limit on the bodies that wait for parsing.
- **Fix.** Only complete bodies and answers count toward it. All large buffers together remain limited to 40% of the work limit. None of 13 transactions is refused.
- **Cost.** Under overload, an upload is refused later, after more of it has arrived: 30 retried transactions of 10 MB are saved in 15 s (on a loaded machine; 10 s before).
  Ten such uploads do hold the memory that a 10 MB transaction needs, and 4 of 13 get 503.
- **Test.** `BodyWorkersTest.parsesBodyWhileOtherUploadsAreUnfinished`.
