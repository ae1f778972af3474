# Large and slow HTTP requests

All times are from a busy machine, with a load average of 20 to 85 on 32 cores, and from single runs unless several are listed.

## Problem

The server had four limits of its own: 48 MiB of bodies, a count of events, a count of connections and eight listings. None counted parsed
JSON or the answers to writes. A body had no deadline, so stalled uploads kept their memory. Bodies were parsed and answers rendered on the
event loop. Single events were also about 10% slower than at c3e1efa.

## Single events

I expected the keep-alive handler's listener, or a second pass over each batch, to stand out. They did not: the profiles of c3e1efa and
4a442b3 differ by about one point or less in each subtree, except for the compiler (2.3 against 5.9%). Replica CPU per write was 81.0
against 83.7 us, and 70.7 against 72.3 us. System calls take 40%. No single cause was found.

| Option | Verdict |
| --- | --- |
| Tune the suspects | Too small in the profile |
| **Netty's codec without Vert.x's server** | Built. No queue, context or second copy of the body for each request. 63.9 against 58.8 us, and 58.4 against 51.8 us, with c3e1efa running at the same time on the same cores. The second pair overlapped only in part |

Control mattered as much. Vert.x decodes all pipelined requests of a read, and copies a whole answer to direct memory.

## Design

- A connection serves one request at a time. Pipelined input waits as bytes, and an answer goes to the socket in segments of 64 KiB.
  `TCP_NOTSENT_LOWAT` keeps the kernel from accepting megabytes for a client that does not read.
- Bodies are reserved as they arrive, and answers as they are rendered. Reserving the declared length would let a header hold 10 MiB.
- Four size classes have an account each. I started with two and a rule that left room for smaller buffers; by calculation, eight large values
  would then have got a batch of 1,000 events refused.
- One deadline covers uploads and downloads: a lag behind a minimum rate. A fixed deadline either fails slow links or leaves stalled
  clients their memory for minutes. The lag grows faster while memory is short.
- Bodies and results over 32 KiB are handled on threads by size class. A parser waits for its memory for at most 1 s, since the queued bodies may hold it.
- A parsed document is a few flat arrays, not a tree. On 100,000 random documents it gave the tree's values, canonical texts and hashes,
  except that an overflowing exponent now fails the whole document.

Two more ways to fill the heap turned up. Jackson's factories keep thousands of member names, so they are now replaced after each MiB.
990,000 times `1e40` became 41 MB of canonical text before its size was checked.

## Results

Three one-core replicas with 512 MB heaps and `s3-standard`, with 50 small writes a second to other organizations. "Priority" means that the
replicas ran at a negative nice value, so that they had their cores mostly to themselves.

| Eight values of 8 MB at once; each row adds to the previous | p99 of small writes |
| --- | --- |
| Parsing off the event loop. `/healthz` has a p99 of 7 to 19 ms | 1,193; 1,186; 506; 575 ms |
| SHA-256 of large uploads on a worker, and two conversions fewer in the command | 797; 684; 249; 272 ms |
| The same with priority | 370; 436; 347; 231 ms |
| The parser pauses for as long as it worked. The eight take 4 s in place of 2.7 s | 292; 203; 159; 191 ms |

A value first cost about 100 ms of the protocol thread and 315 ms of the parser. Each upload cost another 110 ms of SHA-256, which the SDK
computes only without TLS.

| Input | Outcome | p99 of small writes, with priority |
| --- | --- | --- |
| Seven stalled uploads of 7 MB | All get 408 | 145 ms, without priority |
| 8,000 stalled uploads of 30 KB; 2,000 of 400 KB; 100 of 7 MB | No other request is refused | 362; 453; 197 ms |
| 1,500 clients that do not read 8 MB; 50 pipelined answers of 200 KB | The same | 211; 169 ms |
| 200 reads of 8 MB | About 85 are served, and the rest refused. 1 small write of 1,900 was refused | 688 and 1,037 ms on new replicas, then 236 and 373 ms |
| 300 `pay` calls on invoices of 1 MB | 132 are served, and the rest refused. 6 small writes of 493 were refused | 1,157 ms |

No replica exited. The last two rows miss the target of 300 ms. The reads keep the protocol thread busy with runs of about 45 ms, and share
the peer connections with small requests. In a profile of the `pay` calls, SHA-256 had 40% of the CPU and garbage collection 29%.

Pausing the protocol thread's long runs for up to 100 ms, not 10, lowered the small writes' p50 under those reads from 131 and 135 ms to 86 to 106 ms.

On unpinned replicas without priority, 6f4e4575 gave 378 and 425 ms for the eight values, 370 ms for the reads, 153 and 161 ms for the unread
answers, and 252 ms for the `pay` calls. No small write was refused.

## What failed

- Rendering in the result's callback assumed that the core counted a result until then. It did so only until the future's task was queued.
  1,500 unread replays of a 5.7 MB answer delayed `/metrics` by up to 6.5 s. With threads by size it is 140 to 275 ms.
- Forcing the reservation for a saved write's answer avoids a 504, but the same input then got 14 to 42 of 300 small writes refused. Such
  an answer may now use half of the room that is kept for small items. This and the previous change were measured together.
- Reading a large peer frame in fewer turns of the event loop made no measurable difference, and was dropped.
