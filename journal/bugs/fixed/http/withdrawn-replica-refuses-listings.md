# A withdrawn replica refused the fleet listings

**Found by** a tester, a model, on real processes.

**Symptom.** A replica that had lowered its weight saved every event, but answered the listings with 503, so `orgs`, `jobs` and `resume --all` failed through it.

**Cause.** The listings refused every unready replica except a draining one.

**Fix.** They accept a withdrawn one too. No other endpoint but `/readyz` refuses by readiness.

**Test.** `WithdrawnReplicaApiTest`.
