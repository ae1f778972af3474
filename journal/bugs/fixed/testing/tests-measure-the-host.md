# Tests that failed when the host stalled

**Found by** an audit of the tests, by a model, after CI had refused two of four submissions.

| Test | Cause | Now |
| --- | --- | --- |
| `FailoverClassLoadingTest` | `bench --fault-target` took one sample of 500 ms, and failed if no replica saved a segment in it. Stopping the emulator for 1 s reproduced that | It takes up to ten samples (`FaultTargetTest`). The test is unchanged, and the run passes with that stop |
| `GracefulStopTest` | Real drains had margins of 200 and 300 ms | `DrainTimeoutScenarioTest` allows no margin, in virtual time. The real drains keep their other assertions, and their margins, on a `StallFreeStopwatch` |
| `OrgledgerClientTest` | Timeouts of 400 and 490 ms, and a [retry at the deadline](../library/client-retries-at-deadline.md) | `ClientTimeoutTest` has those cases in virtual time. The others wait for their event |
| `BodyWorkersTest` | The order of two threads within 200 ms | An injected clock gives exact pauses, and a blocked pause gives the order |
| `BenchDeployTest` | A second SIGTERM had to precede the first restart's end | `RollingDeployOverlapTest` forces the overlap with latches. The real run checks that at most two replacements overlap at any time |

Only the first was reproduced. The others are from reading the tests.

**Wrong guess.** That the bound of 60 classes makes the first test flaky. In 11 runs, up to three at a time on three busy cores, a replica loaded at most 14 in the second after the kill.
With all processes stopped for 0.7 to 3 s near the kill it was at most 29, of which about 20 are the store's health probes. The retirement of the killed log loads 65 more, but not before 1.3 s.

Both `bench` tests still need every write to be acknowledged within 60 s, which is the product's promise.
