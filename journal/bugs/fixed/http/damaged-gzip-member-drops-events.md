# A gzip body got 200 without the events of its damaged second member

**Found by** an independent tester, a model, on real processes.

**Symptom.** A body of two gzip members got 200 with 100 of 200 events saved, if the second member had a damaged header, followed a padding byte, was truncated, or was plain text.

**Cause.** `GZIPInputStream` takes any error in a later header for the end of the stream.

**Fix.** `RequestBody` uses the stream of Apache Commons Compress, which refuses bytes that are not a member. The server gains that dependency and its three Commons libraries.
Netty's decoder, which was already present, does not report a truncated input. A loop over `Inflater` would have needed its own header parser.

**Test.** `EventSendersTest.refusesGzipWithDamagedSecondMember` failed in all four cases without the fix.
