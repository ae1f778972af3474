# Hundreds of simultaneous starts overloaded the first shard

- **Symptom.** 400 replicas that started in the same second made their first emulator miss requests' deadlines, and at least one exited with `cannot write peer-keys/...: no response within 3000 ms`. 1,000 replicas over 70 s failed on the start-up probe.
- **Cause.** Each replica read the member object and the peer key of each other one, all in the first shard. A start gave a request up after 20 s, although its timeout is 60 s.
- **Fix.** A replica reads eight member objects, and gets peer keys from a listing and from gossip. A start retries for nine tenths of its timeout. [fleet-size.md](../../../decisions/membership/fleet-size.md) has the counts.
- **Test.** `FleetStartScenarioTest`, `PeerKeysTest` and `BlockingShardTest`. 1,000 replicas have started at once only in the simulator, which has no peer keys and no start-up probe.
