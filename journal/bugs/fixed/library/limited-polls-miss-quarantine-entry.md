# After many failures, a quarantined command blocked a third holder

**Found by** the simulator: seed 7459, "a command blocked 3 holders", within an hour of 9c06a3b4. No release had it.

**Cause.** That commit limits the polls of the quarantine to one a second after a burst. The first poll after a failure ignores the limit, and its excess postponed the next one, here by 1.6 s.
The first holder's entry was stored in that gap, and the second holder was sealed after 1.25 s.

**Fix.** The excess beyond the burst is not carried over, so the polls after a failure are at most 1 s apart.

**Cost.** With a failure about every 2 s, up to 1.5 polls a second in place of 1, by calculation.

**Test.** `QuarantinePollTest`
