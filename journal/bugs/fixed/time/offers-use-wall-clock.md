# A recoverer selected urgent keys by its uncorrected wall clock

**Found by** a developer, a model, by reading the code. It was reproduced only in the simulator.

**How it showed.** A recoverer whose clock was an hour behind offered keys as idle whose timers were due in 5 s. A busy successor defers such keys for up to a minute.

**Cause.** Timers fire by the corrected time, and the recoverer compared them with the wall clock.

**Fix.** It uses the timers' time.

**Cost.** None.

**Test.** `UrgentOfferTest` failed without the fix.
