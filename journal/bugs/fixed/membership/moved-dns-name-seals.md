# A replica was sealed when its DNS name moved

Found by the client tester, a model.

**Symptom.** In a rolling restart at new IP addresses, peers sealed a running replica with `reason=refused`.

**Cause.** They dialed the cached address, where nothing listened.

**Fix.** Each connection to a peer port resolves its name anew. Since a DNS server may cache too, a refusal is not conclusive for
a neighbor that sends pings and whose address has never worked. Dialing the source address of its connection instead could reach
another replica behind a proxy. A record that stays outdated for over 7 s still makes the joiner seal its empty log, and join when
it is reachable.

**Cost.** One DNS query for each connection.

**Test.** `PartitionTest.keepsJoinerWhoseNameResolvesToOutdatedAddressAtFirst` covers the rule, but not the resolver.
