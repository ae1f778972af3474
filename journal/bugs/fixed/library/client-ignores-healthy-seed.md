# The Java client stayed on a cut-off replica

Found by the client tester, a model. For a minute, 0 of 6 writes were saved, although a seed was healthy.

**Cause.** The client consulted its seeds only when nothing answered, and a refusal is an answer.

**Fix.** A `cut_off` refusal, or any failed attempt of a call older than 1 s, makes it fetch the views of its seeds, at most once a second.

**Cost.** One ping a second for each seed while calls fail.

**Test.** `FleetReplacementTest`.
