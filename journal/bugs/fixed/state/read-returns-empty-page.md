# A read of a key's records returned an empty page

**Found by** the simulator, at seed 881375 of cf00b48f. No record was wrong or missing.

**Cause.** A full page had only carried records whose writes precede the range. A caller of `readKey` has no last record after which to continue then.

**Fix.** The read goes on to the next page.

**Test.** `KeyReadTest`.
