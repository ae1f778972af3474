# The simulated release 0.3.0 damaged the history that it read

**Found by** seeds 7700498 and 7700708 at e13d941f, in which an erasure dropped the records of an intact file as damaged.

**Cause.** `PreviousReleaseStore` replaces the version of a frame above its level. It took the objects of the history for frames, and so changed a byte of their first checksum. The product was not at fault.

**Fix.** It leaves those objects alone. Their blocks have version 3 at every level.
