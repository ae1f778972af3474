# Running takeovers of idle keys used the memory that is kept for requested keys

**Found by** a developer, a model, when smaller recovery batches changed the timing of a test.

**How it showed.** With a memory budget of 4 MB, a survivor held 2,188 idle keys instead of 1,996, and refused a requested key with `too_many_keys`.
That happened with three of eight seeds before the change of timing, and with five after it.

**Cause.** An idle key was admitted by the heap of the held keys alone, so up to 192 running takeovers exceeded the limit of 60%. In a budget of a few megabytes they passed 65%, the limit for requested keys.

**Fix.** The start of an idle key's takeover also counts the takeovers that have a slot.

**Cost.** Within 192 keys of the limit, an idle key can wait for the repeat of its offer.

**Test.** `HeapAccountingTest.takesOverOnlyTheKeysThatFitUntilAnotherReplicaJoins`, unchanged, fails without the fix.
