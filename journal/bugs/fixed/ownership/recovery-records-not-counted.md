# The records of sealed logs were on the heap without a reservation

**Found by** the core tester, a model.

**How it showed.** Under kills and pauses, with 5,000 keys of 14 KB, a replica with an 80 MB heap exited with an `OutOfMemoryError` in a recovery.
It happened in two of the tester's three runs, and in both runs that were made for a heap dump.

**Cause.** Both dumps had the same two uncounted parts. Neither is specific to a small heap.

- 17 to 21 MB were the takeovers of a log that had been closed, mostly offers with their records. The close had released their reservations, and the next log reserved
  that memory again. The hedge timer of one pending head put reached its takeover, and through it the whole table. Takeovers may hold half of the work limit, which is a fifth of any heap.
- 8 to 11 MB were responses for the batches of recoveries, whose records are copied once more when they are parsed. Each recovery read up to 8 MB without a reservation, and one replica ran 11 recoveries.

**Fix.** The event that discards a closed log's states also empties its takeover table, transfer queues, recoveries and log readers. A batch above 512 KB grows only while its reservation
does, in `large_recoveries`. Its first key is counted but never refused, so a recovery does not wait for memory.

**Cost.** While memory is short, a recovery reads batches of 512 KB, so it needs up to 16 times as many store round trips. Nothing that is stored or sent changes.

**Not covered.** The gaps of ranged reads, and abandoned reads: [a later fix](../commit/log-reads-without-reservation.md).

**Tests.** `RecoveryMemoryTest`; both tests failed without the fix. The tester's script then passed with four seeds, and at most 55 MB remained after a full collection, against 78 MB before.
