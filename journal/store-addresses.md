# Choosing the store's IP address

## Problem

Vert.x 5.2 resolves an HTTP client's host once, uses the first address, and keeps it for 5 minutes. The
record's TTL and failed connections change nothing. S3 answers with several short-lived addresses, so one
dead address could have stopped a replica's commits for that long. A request that timed out also kept its
connection and its body, because a close waits for the queued writes.

## Options

These were compared by reasoning, not measured.

| Option | Drawback |
| --- | --- |
| A shorter lifetime for the resolved address | A dead first address is chosen again, and a DNS outage becomes a store outage |
| Round robin over all addresses | One dead address fails a share of all requests, and each address needs its own connections |
| Keep one address until a request to it fails | The code is ours: `HostAddresses` |

## Choice

The last, for the store. A failure moves to the next address and starts a lookup in the background, as does
each minute; a failed lookup keeps the known addresses. TLS and the signature still use the host name. A
timeout aborts the channel.

Webhooks use the first option, with 5 s: the outbox retries for hours, and no write waits for it.

The tests use several loopback addresses. None of this has run against S3 itself.
