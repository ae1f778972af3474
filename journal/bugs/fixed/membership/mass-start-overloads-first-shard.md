# Hundreds of simultaneous starts overloaded the first shard

- **Symptom.** 400 replicas that started in the same second made their first emulator miss requests' deadlines, and at least one exited with `cannot write peer-keys/...: no response within 3000 ms`. 1,000 replicas over 70 s failed on the start-up probe.
- **Cause.** Each replica read the member object and the peer key of each other one, all in the first shard. A start gave a request up after 20 s, although its timeout is 60 s.
- **Fix.** A replica reads eight member objects, and gets peer keys from a listing and from gossip. A start retries for nine tenths of its timeout. [fleet-size.md](../../../decisions/membership/fleet-size.md) has the counts.
- **Test.** `FleetStartScenarioTest`, `PeerKeysTest` and `BlockingShardTest`. 1,000 replicas have started at once only in the simulator, which has no peer keys and no start-up probe.

## Again, through connections

- **Found by** the lead, a model, [at 400 replicas](../../../measurements/separate-machines-0.4.md). After starts over 10 s, the first emulator had 20,000 connections, and answered nothing for 45 s.
- **Cause.** A joiner read its first 32 to 64 peer keys at once, each on a connection of its own. Members read a joiner's key whenever its record reached them in a table or in a later state, which carried no key.
  Once those reads timed out, no listing replaced them, since only successful reads start one. 400 replicas with 64 reads each then exceed the emulator's descriptors, and reconnect every 3 s.
- **Fix.** A replica lists the keys when it starts, floods each recent key independently of the records, and reads at most 8 at once.
- **Test.** `passesOnEachRecentKeyOnceWithAnyUpdates` and `readsNoKeyThatWasPublishedBeforeItsStart` in `PeerKeysTest`.
