# A withdrawn replica got no answers through a relay

Found by the core tester, a model.

**Symptom.** One of four replicas had lost the first shard, and a peer restarted. A quarter of the writes through the first timed out, although two others reached both.

**Cause.** The new process's peer key is on the first shard, so the two could not connect. The requests took a relay, but the answers did not: a holder probes
routes only to live members, and the withdrawn replica's log is sealed.

**Fix.** The route to a member that is not live is the path of its latest ping.

**Limit.** Once every peer has restarted, the replica can authenticate none, and refuses requests with `cut_off`. Accepting a key that it has not read would admit
a process without access to the bucket.

**Cost.** None.

**Test.** `HealthTest.forwardsThroughRelayAfterItHasGivenUpItsKeys`
