# Peer connections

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

The last. The network thread answers received bytes within three 250 ms ticks, unless it has sent
something anyway, and closes a connection whose writes have no answer for eight ticks. A connection
attempt ends after 1 s, before SYN retransmissions back off. Counting ticks and not time means that a
process which wakes from a pause does not close all its connections.

A draining replica sends end-of-stream and waits up to 1 s for the other side to close. A plain close
with an unread acknowledgement would reset the connection and could discard the last handoff.

`TcpNetworkTest` checks the replacement through a proxy that discards bytes. It does not exercise
real packet loss.

## One connection for both directions

Connections were one-way at first, so that two simultaneous connects needed no resolution. The wrong guess was that this only doubles the
sockets. In a large fleet a peer link is mostly idle, so each message was followed by TCP's acknowledgement, ours, and TCP's acknowledgement of
ours: eight packets for a request and its answer. A drain or a recovery also paid for two handshakes with every member.

| Option | Outcome |
| --- | --- |
| The lower address wins a simultaneous connect | Not built. It needs a rule for the loser's queued messages, and a change of the protocol |
| Send everything over the connection that carried the latest message from that address (2d370db) | A reviewer broke it twice. A replica that advertised another's address received that one's pings, and got it sealed 8 times in 40 s. A replica with an unreachable address stayed in the fleet |
| The same by log id, and only for ownership messages | Chosen. It converges without an agreement, and released replicas already read their outbound connections. Pings and acks still test the advertised address |

Acknowledgements first left at the next tick, with a timeout of six. Waiting for three lets the next request of a client carry them.

On 102 one-core machines the delay and the second option together took a replica from 8,740 to 7,620 TCP segments a second, and its core from 39% to 35% busy (medians, one run each).
The count includes the segments of the machines' tunnels, about 1,200 when idle. The changes were not measured separately.

The fault injectors had relied on one-way connections: cutting those that a replica had opened no longer silenced it.
