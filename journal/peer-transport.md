# Detecting stalled connections

## Problem

During a partition, TCP doubles its retransmission timeout. After a 30 s partition a connection can
stay silent for about as long again, and every key must have an owner 10 s after the heal.

## Options

These were compared by reasoning, not measured.

| Option | Drawback |
| --- | --- |
| `TCP_USER_TIMEOUT` | Needs Linux and the native transport, and cannot see a stall behind a proxy |
| Heartbeats on every connection | Traffic grows with the number of peers, even when idle |
| Close when membership suspects the peer | Couples the layers, and does not help clients |
| Acknowledge received bytes | Up to four extra packets per second on a connection that is in use |

## Choice

The last. The network thread answers received bytes within a 250 ms tick, unless it has sent
something anyway, and closes a connection whose writes have no answer for six ticks. A connection
attempt ends after 1 s, before SYN retransmissions back off. Counting ticks and not time means that a
process which wakes from a pause does not close all its connections.

Connections are one-way and opened on first use. That doubles the sockets, and removes the need to
resolve two simultaneous connects.

A draining replica sends end-of-stream and waits up to 1 s for the other side to close. A plain close
with an unread acknowledgement would reset the connection and could discard the last handoff.

`TcpNetworkTest` checks the replacement through a proxy that discards bytes. It does not exercise
real packet loss.
