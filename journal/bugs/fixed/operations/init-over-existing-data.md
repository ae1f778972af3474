# `init` created a cluster over existing data

Found by an independent tester, a model. After the object `cluster` was deleted from outside, `init` or a replica on loopback created a new one without the loss epoch, and an invoice number was issued twice.

`ClusterLayout` checked no other object. It now refuses a location with a head or a root. The manual says how to get a new object with a raised epoch, from the import of an export.

Cost: two listings of each shard at the creation of a cluster.

Test: `LostWritesTest.createsNoClusterOverExistingKeys`.
