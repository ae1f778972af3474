# Empty gzip members overflowed the stack, and leaked their reservation

**Found by** an independent tester, a model, on real processes.

**Symptom.** A valid gzip body with 25,000 empty members got no response. After about 30 of them, 83 MB stayed reserved, and every large body got 429 until a restart.

**Cause.** `GZIPInputStream.read` calls itself for each empty member. The `StackOverflowError` ended the worker before it had finished the exchange.

**Fix.** The [new decoder](damaged-gzip-member-drops-events.md) iterates over members. The decompression and the handlers now also answer their request after an `Error`, which releases the reservation.

**Test.** `EventSendersTest.readsGzipMembersBetweenManyEmptyOnes` timed out without the fix.
