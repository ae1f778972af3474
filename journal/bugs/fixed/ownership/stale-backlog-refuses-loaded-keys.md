# A backlog that had left a link got writes refused

**Found by** a review of the test history, by a model: a test allowed 39 refusals.

**Symptom.** A second after 4,800 forwards for cold keys had been delayed on a link, 23 of 400 writes to loaded keys were refused.

**Cause.** The forwards waited for takeovers at the peer, but counted as a queue on the link until a later forward was answered. Only one probe was admitted every 50 ms.

**Fix.** A full queue admits 256 light requests, and again as many once the first of them is answered. They do not start the HTTP server's early refusals.

**Cost.** A link that is really overloaded queues up to 256 more requests.

**Test.** `AdmissionScenarioTest.servesLoadedKeysWhileColdKeysThatWereDelayedOnTheLinkAreTakenOver` allows no refusal.
