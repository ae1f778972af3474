# Choosing the store's IP address

## Problem

Vert.x 5.2 resolves an HTTP client's host once, uses the first address, and keeps it for 5 minutes. The
record's TTL and failed connections change nothing. S3 answers with several short-lived addresses, so one
dead address could have stopped a replica's commits for that long. A request that timed out also kept its
connection and its body, because a close waits for the queued writes.

## Options

These were compared by reasoning, except where a result is given.

| Option | Drawback |
| --- | --- |
| A shorter lifetime for the resolved address | A dead first address is chosen again, and a DNS outage becomes a store outage |
| Round robin over all addresses | One dead address fails a share of all requests, and each address needs its own connections |
| Keep one address until a request to it gets no response | Built first. The timeout of 3 s comes after the seal, and an address that answers 500 is never left |
| The working address with the fewest pending requests, and another for a hedge or retry | The code is ours: `HostAddresses` |

## Choice

The last, for the store. The first of equal addresses wins, so sequential requests share one connection, and
a burst opens about as many in total as it would to one address. The adapter recognizes a hedge as a request
equal to a pending one, so the protocol needs no notion of addresses.

A failure suspends the address for a minute and starts a lookup in the background, as does each minute; a
failed lookup keeps the known addresses. A first hedge avoids a suspended address, since a name with an
unreachable IPv6 address would otherwise lose every hedge. TLS and the signature still use the host name. A
timeout aborts the channel.

Three replica processes wrote in sequence to 12 keys, and one of them reached the emulator by a name with two
loopback addresses. The first address failed for 12 s. One run each, on a busy machine:

| First address | Keep one address | Chosen |
| --- | --- | --- |
| Answers 500 | Sealed, and still not ready at the end; 86 requests to it; slowest write 1.5 s | No seal; 1 request; 0.11 s |
| Silent | Sealed; 10 requests; 1.53 s | No seal; 3 requests; 0.16 s |

A later run had all three replicas on that name, at 1,000 writes/s. Neither fault caused a seal, and the slowest write took 0.17 s with 500s and 0.18 s with silence.

Webhooks use the first option, with 5 s: the outbox retries for hours, and no write waits for it.

The tests use several loopback addresses. None of this has run against S3 itself.
