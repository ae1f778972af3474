# Each retry of a write that a proxy refused sealed a replica

Found by the faults tester, a model. A proxy answered 413 only after the body, so the start did not notice its limit. A write of 2.2 MB never got a
final answer.

**Cause.** A refused commit ends the log, since the state before the write no longer exists. The limit that follows belongs to one replica, and the
key moves to the next.

**Fix.** A write whose input exceeds 512 KiB and every size probed so far waits for the put of a temporary object of its size. If that gets 413, the
write is rejected and its id stays unused. Uploading the required 64 MiB at each start was rejected as too slow. A small input that writes much, or
several writes that only together exceed the limit, still end the log.

**Cost.** One more upload, a quarter larger than the input, for the first write of each size in a process. [Further probes](bug-size-probe-rejects-fitting-write.md)
follow a refusal.

**Test.** `SizeLimitTest`.
