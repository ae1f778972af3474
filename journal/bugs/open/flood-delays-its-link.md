# The start of a flood delays other keys on its link (open)

**Found by** a review of the test history, by a model: a test measured only the flood's last second.

**Symptom.** One key gets 8,000 writes a second, over twice what its holder can apply. Other keys on that link have a p99 of 796 ms, against a bound of 500.

**Cause.** The link is FIFO, and its queue admits everything until the delay has lasted for 0.5 to 0.75 s.

**Failed attempt.** Refusing a heavy key at the first delayed answer gave 507 ms, and saved 17% fewer of the flood's writes. It still missed the bound, and one garbage collection
would get a busy organization refused, so it was not kept.

**Second failed attempt.** From the first delayed answer, a heavy key's calls waited at the sender for a window. That gave 506 ms, and the flood's own p99 was 3.8 s.
The two results suggest that the rest is what is sent before the first delayed answer. A window from the first call would slow every batch to one key, and was not tried.

**Test.** `AdmissionScenarioTest.servesOtherKeysFromTheStartOfAFlood`, an expected failure.
