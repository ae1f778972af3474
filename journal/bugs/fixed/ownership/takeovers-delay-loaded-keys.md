# A burst of cold keys delayed loaded keys

**Found by** a review of the test history, by a model: the bounds of a test had risen from 300 and 100 ms to 500 and 150.

**Symptom.** With 2,400 cold keys a second on one simulated core, writes to loaded keys had a p99 of 375 ms, and refusals one of 122 ms.

**Cause.** The steps of 192 takeovers filled the event queue, through which a write passes several times.

**Fix.** The slots for requests halve, down to 32, whenever the dispatch event has waited for over 5 ms, and otherwise grow by one. While a log is sealed, all 192 are used.

| Delay; fewest slots | p99 of loaded keys |
| --- | --- |
| 20 ms; 64, with no gradual growth | 347 ms, one seed |
| 10 ms; 32, with no gradual growth | 328 ms, one seed |
| 5 ms; 48 | 238 to 334 ms; 5 of 30 seeds above 300 |
| **5 ms; 32** | 191 to 270 ms in 40 seeds |
| 3 ms; 24 | 165 to 237 ms, with about 2% fewer takeovers |

**Cost.** About 3% fewer cold keys are saved in that test. A replica that loaded keys alone saturate also takes cold keys over with 32 slots. That was not measured on real machines.

**Test.** `AdmissionScenarioTest.servesLoadedKeysDuringABurstOfColdKeys`.
