# A key with an unstarted reserved round waited for the recoverer

**Found by** a tester, a model, once on real processes: after 39 drains and kills on a slow store, two keys accepted no write for 18 and 25 s. The cause was inferred from the code, and then reproduced in the simulator.

**Cause.** The head was reserved for a live successor, its holder was dead, and the views selected a third replica. That replica forwarded the writes to the successor, which knew nothing of the round and refused them.
Only the recoverer's offer made it take the key, or a write that had been refused for 5 s. A recoverer reads two logs at a time.

**Fix.** After such a refusal the third replica sends the offer itself. It has no state, so the successor still reads both logs (safety rule 36).

**Test.** `ReservedRoundScenarioTest.savesWriteAfterHolderCrashBeforeRecovererHasOfferedKey`. The tester's run did not repeat before the fix either, so it proves nothing.
