# An id that a restore had undone counted as a collision

**Symptom.** `id_collisions_total` rose, with a warning, for an undone id that was resent with another timestamp. Only the listing omitted it, and its count was wrong beyond the latest 100.

**Cause.** The search for collisions did not know the undone versions.

**Fix.** A range with a reused id reads them from the key's state, and drops the pairs with an undone write. Other ranges read nothing more.

**Test.** `IdCollisionTest.countsReuseUnlessRestoreHasUndoneFirstWrite`.
