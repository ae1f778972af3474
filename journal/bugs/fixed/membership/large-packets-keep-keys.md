# A replica that lost its large store packets kept its keys

Found by the core tester, a model.

**Symptom.** With one replica's store packets above 1,500 bytes dropped in one direction, 12 to 27 of 59 organizations failed for minutes, and it stayed ready.

**Cause.** Every trial moved one byte.

**Fix.** When the retries of a request have transient failures, `TransferProbe` puts and gets 10,000 bytes. Larger ordinary probes would lose trials on a saturated link,
so this one starts 2 s before its first trial, spans all six, and counts a success however late. It replaces its body with one byte afterwards.

**Failed attempts.**

- With the usual 2 s until a fault ends, the replica rejoined while its packets were still lost: in the simulator with a slow peer, and on MinIO on a busy machine. Late answers now count, and the fault lasts 12 s.
- One attempt to replace the body left it behind when 40% of all requests failed. That put is now retried.

**Cost.** Four requests for each attempt, and a field in `ProbeRequest` with its echo. An earlier release sends no echo, so its answer does not count.
A process that stops during a probe, or a put that MinIO commits late, leaves 10 KB under one of 32 names until the next probe of that name.

**A peer link that lost only large packets** answered pings, so no relay was sought. After an unanswered message, at most every 5 s, direct pings and their acks are now padded until one is answered. No ping is added.
The padding is the size of the link's largest recent message, up to 10 KB. A constant size would block the connections of a network that loses large packets everywhere, even if no message is large.

**Tests.** `HealthTest.withdrawsReplicaWhoseLargeBodiesAreLost`, with three opposite cases after it. `relaysLargeWriteThatDirectLinkLoses` has the peer link.

**A regression of that fix.** A tester, a model, killed the last healthy peer of such a replica. Every write failed for 13 to 14 s, because a withdrawn replica has no failure detector, and kept its fault for 12 s while it had peers.
Those 12 s now need a peer that answers pings (`HealthTest.rejoinsInTimeWhileLargeBodiesAreLostIfLastPeerIsKilled`).
