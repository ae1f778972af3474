# Each step of an ingest read large sections again

**Found by** simulator seed 623688055960: an erasure was still pending 2 minutes after the last fault. Seed 704013628, whose replica still had memory reserved for an ingest then, has the same trace.

**Trace.** Nothing was stuck. One partition's manifest advanced every 2 to 9 s, and the ingest had not caught up after 120 s. Its maintainer sent 1,169 GETs for one interval object.
The seed's steps have 354 bytes, and its sections up to 13 KB.

**Cause.** A step ended at the next object's first time once it had selected a step's bytes. A section is sorted by key, so a step that needs any of its times reads all of it.
Sections that overlap in time and together exceed a step were therefore read once for each step: a quadratic cost. With the default steps of 8 MB, that takes many logs that store large objects for the same time, as after their puts have failed.

**Fix.** `IngestWindow` ends a step only where it has finished as many bytes as the next step must read again. The memory of the sections' ranges still bounds a step.

**Not changed.** The windows of the feed and of a standby have the earlier rule. A feed's pages read their window's sections again, so a longer window would cost more there.

**Test.** `IngestWindowTest.readsLargeSectionsOfTheSameTimeAtMostTwice`. The fix changes the seed's schedule, so the seed was also run with the new rule only for that partition and after the faults. It passes both ways.
