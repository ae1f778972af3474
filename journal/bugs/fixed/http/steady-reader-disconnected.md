# A steady reader was disconnected

Found by the client tester, a model.

**Symptom.** Clients that read 2 MB at once and then 10 KB/s got a truncated answer.

**Cause.** While a client empties a large receive buffer, the server sends nothing, and bytes sent ahead earned no time.

**Fix.** For answers they do, unless other requests lack memory. The idle timeout still applies.

**Cost.** A reader that stops keeps its answer for 1 s more per 8 KB that it has received beyond 512 KiB, up to the idle timeout.

**Test.** `TransferDeadlineTest.creditsAnswerBytesThatClientHasBufferedUnlessMemoryIsContended`
