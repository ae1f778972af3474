# A deploy that fails no request

All runs used real processes on one busy 32-core machine (load average 40 to 55), with the emulator's `s3-standard` latency.
Each figure is one run. "Before" is the released build of format 1.

## HTTP connections

60 closed-loop clients posted events while one of two replicas was stopped three times and restarted twice. The clients never
retried; a direct client went to the other replica when it was refused. nginx 1.22 had its default `proxy_next_upstream`.

| Path | Failed before | After the change to closing | After the change to starting too |
| --- | --- | --- | --- |
| Direct, keep-alive | 100 broken connections, 124 `unavailable` | 54 `unavailable` | 0 of 25,979 |
| nginx, a connection per request | 3 answers of 502, 55 `unavailable` | 0 | 0 of 20,698 |
| nginx, `keepalive 64` | 2 answers of 502 | 156 `unavailable` | 0 of 22,135 |

The wrong guess was that only the stop fails requests. The port opens before the replica joins, so that a process with a bad port fences
nobody, and a proxy without health checks uses it at once. Requests now wait for the start.

| Option for closing | Verdict |
| --- | --- |
| Vert.x's `shutdown` | The "before" column: it closes a connection without telling the client, whose next request is already on its way |
| Close the port at SIGTERM | Not tried: `/readyz` could not answer 503, and a load balancer that has not noticed yet would be refused for the whole handoff |
| `Connection: close` once per connection | Not tried: fewer reconnections, but a client that returns to the same replica again has an idle connection to race with |
| `Connection: close` on every answer while not ready | Chosen. It needs no signal besides readiness |

With that choice clients reconnect for every request, and closing a listening socket resets its accept queue. Binding the socket to an
interface that does not exist (`SO_BINDTOIFINDEX`, unprivileged since Linux 5.7) makes the kernel refuse new connections and keep the
queue, which a ten-line socket program confirmed. The port closes 100 ms later. One race remains, as in every HTTP/1.1 server: a
connection that was idle for the whole drain and another second, and sends just as it is closed.

## Webhooks in flight

20 collections were in flight on two replicas, and one got SIGTERM with a timeout of 8 s.

| The receiver answers after | Before | After |
| --- | --- | --- |
| 3 s | 9 resent after 30.5 s | None resent; exit after 3.1 s |
| 20 s | Not run | 9 resent after 5.3 to 5.7 s; exit after 5.7 s |

Resending at every handoff would need no wait, but duplicates requests in each deploy, and a join hands off keys too. An attempt's
answer is a write that any replica can route, so the attempt simply outlives the handoff. One that outlives the drain is reported as
abandoned: unlike an error, that has no backoff, and keeps the deadline before which `settle` refuses `declined`.

## One deadline

The timeout covered only the first wait for handoffs. `close` waited 5 s again, and the later steps had their own limits.

| 10,000 keys, one successor | Timeout | Exit before | Exit after |
| --- | ---: | ---: | ---: |
| Healthy | 20 s | Not run | 15.4 s and 12.5 s in two runs, all keys handed off |
| Healthy | 3 s | 8.7 s | 2.7 s |
| The store is frozen | 4 s | 12.5 s | 3.7 s |
| The successor is frozen | 4 s | Not run | 3.8 s |

The shutdown hook halts the JVM at the deadline whatever is still running. With 150 ms reserved for that, the frozen store's exit took
4.44 s, and with 500 ms 4.05 s; 700 ms are reserved now. The handoffs' share fell from 20 s to 16.8 s, so their last proposal moved from 60% to 70% of it,
and stays at 12 s.

## The Java client

A name's addresses are raced up to the end of the handshake, not of the TCP connect, since a frozen process still accepts connections.
A client whose members were all replaced tried each dead address in turn before it asked a seed. It now asks after 300 ms without a
frame, and drops the members that the answer omits. The names came from a hosts file, with loopback addresses:

| Case | Before | After |
| --- | --- | --- |
| The first of three addresses refuses | `UNAVAILABLE` after 20 s | Saved in 560 ms, with the JVM cold |
| All 8 members are replaced while the client is idle, and their addresses are silent | `UNAVAILABLE` after 20 s; the next write took 10 s | Saved in 447 ms |

A refusal is now any `ConnectException` but a timeout, since the message depends on the locale. Netty reports some local errors,
such as exhausted ports, with that type too. A seal for a refusal also needs a stalled root and answers from half of the peers.
