# The check of the archive rejected a correct refusal

**Found by** simulator seed 741006586, which a developer, a model, ran: a read after version 1 got `EXPIRED` for version 1.

**Cause.** `ArchiveCheck` read by time, from the time of write 1, at 7.6 s. A takeover had archived that write at 12.2 s (safety rule 49), and the retention had deleted the records up to 12.2 s.
Record 2 says only that its predecessor has the time 12.2 s, which is within the range. The earlier time was in the deleted record, so no reader can exclude a missing write. The range also starts before the retention.

**Fix.** In exactly that case, which the audit's times decide, the check repeats the read by version. That read must return the records that the first one was expected to.

**Test.** The seed, at 01cdac0d with only this change.
