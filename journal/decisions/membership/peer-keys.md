# Peer authentication without a secret in the bucket

## Problem

The peer secret was in the `cluster` object. With only the read-only API, a test program read it and was accepted on the peer port
of a format-1 replica, where it could have submitted any write. The secret could not be changed.

## Options

| Option | Verdict |
| --- | --- |
| A secret in a flag | The bucket is no longer the only thing to configure, and no default is safe |
| A secret under a prefix that the read-only role excludes | Unsafe with the policy that users already have |
| Publish the hash of a per-process token | Whoever receives the token once can reuse it |
| One put of a nonce per connection | A put and a get for every reconnect, and none during a store outage |
| Per-process Ed25519 keys, a signature per handshake | 2.0 to 2.6 ms per handshake and side, again at every reconnect |
| **Per-process X25519 keys, and the existing HMAC handshake on the shared secret** | 0.2 to 0.6 ms and one GET per pair of processes; a reconnect costs what it did |

CPU time of one thread on JDK 17 with `-XX:TieredStopAtLevel=1`, as on a one-core replica; three runs on a busy shared machine:

| Work | First 400 | Next 400 |
| --- | --- | --- |
| X25519 agreements | 175, 194, 225 ms | 110, 83, 120 ms |
| Ed25519 sign and verify | 1,036, 998, 992 ms | 793, 976, 839 ms |

The first key generation, with class loading and no class archive, took 56 to 84 ms. The effect on a replica's start was below the
noise of that machine (2.8 to 3.2 s before, 2.5 to 4.2 s after).

## Where the key lives

| Place | Verdict |
| --- | --- |
| The member object | It is deleted when the log retires, but a fenced replica must reach its peers before it may rejoin |
| The generation object | Never deleted, so a key could not be revoked |
| An own object that expires | Needs clocks, or periodic reconnects of the whole fleet |
| **An own object under an epoch in `cluster`** | One CAS revokes all keys. The epoch is random, so nobody can publish ahead |

Deleting the keys without an epoch is not atomic: a replica could verify a revoked key again before its deletion.

## What went wrong

The first version completed the key lookup through the protocol thread's ordinary queue. `deliversPingAheadOfQueuedTasks` failed: the
first ping of a connection waited behind a backlog of 20 s, so an overloaded replica would have looked dead to a new peer. Lookups now
overtake the queue, as root puts do.

## Rotation under load

Six replicas, 1,000 writes/s for 45 s with `s3-standard` latencies, one rotation, one run: all six had new keys within 153 ms of the
first, since a refused handshake makes both sides reread the epoch. No write failed, no answer was `unknown` or `unavailable`, no log was
sealed, and the slowest write took 313 ms. It has not been measured on a large fleet.

The record now also has a certificate, with which peers [use TLS](peer-tls.md). A large fleet [reads few records](fleet-size.md#peer-keys).
