# The start of a flood delayed other keys on its link

**Found by** a review of the test history, by a model: a test measured only the flood's last second.

**Symptom.** One key gets 8,000 writes a second, over twice what its holder can apply. Other keys on that link have a p99 of 796 ms, against a bound of 500.

**Cause.** The link is FIFO, and its queue admits everything until the delay has lasted for 0.5 to 0.75 s.

**Failed attempt.** Refusing a heavy key at the first delayed answer gave 507 ms, and saved 17% fewer of the flood's writes. It still missed the bound, and one garbage collection
would get a busy organization refused, so it was not kept.

**Second failed attempt.** From the first delayed answer, a heavy key's calls waited at the sender for a window. That gave 506 ms, and the flood's own p99 was 3.8 s.
The two results suggest that the rest is what is sent before the first delayed answer. A window from the first call would slow every batch to one key, and was not tried.

**Fix.** A window from a heavy key's first call, which a **receipt** reopens and not an answer. The receiver sends it once the message has left its queues, so
the window covers one round trip of the link and no commit. A batch to one key therefore keeps its rate, and at most 256 of its forwards are ahead of another key's.
The rest wait at the sender, under a queue limit of their own. Other keys have a p99 of 353 ms, and the flood's saved writes one of 841 ms.

**Limits.** The window is for each sender, so a flood through many replicas still has 256 forwards for each of them at its holder. Release 0.2.0 sends no receipts, so the
fix needs feature level 3. Java clients send to the holder directly, without a window.

**Test.** `AdmissionScenarioTest.servesOtherKeysFromTheStartOfAFlood`.
