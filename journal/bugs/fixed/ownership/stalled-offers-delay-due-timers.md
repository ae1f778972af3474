# Damaged keys let one due timer fire every 3 s

**Found by** one failure of `SurvivorMemoryTest.firesTimersOfWaitingLogsAfterManyDueKeysThatCannotBeTakenOver`, whose last timer fired after its limit of 60 s.
The same workload with eight seeds took 22 s in five, and 46 to 49 s in three.

**Cause.** A sealed log that waits for memory offers a window of its due keys, here 46. The window was dropped only if none of its keys was taken over.
With 45 damaged keys in it, each scan added one healthy key, whose takeover counted as progress. Any number of damaged keys just below the window's size slowed the timers behind them likewise.

**Fix.** A key yields its place once its own offer has been repeated without an acknowledgement. Those three seeds, and a new one, take 22 s.

**Wrong guess.** That the successor dropped urgent offers behind its deferred takeovers of idle keys. Counting only urgent ones changed nothing.

**Test.** The same test, which now also expects all healthy timers after 35 s.
