# The timing of slots

## Problem

With puts 20 ms apart, the write p99 on `s3-standard` was 91 to 96 ms without any fault, against a target of 90 ms in a deploy. The floor at that interval is about 84 ms: a write waits
up to 20 ms for its put, and then for the first confirmation among that put and its successors, which each start 20 ms later. A shorter interval shortens both terms.

## Options

Simulated, 16 replicas at 15,000 writes/s in two streams, a tenth of the reference CPU costs, two seeds of 15 s.

| Option | p50 | p99 | Segments a second | $ per million writes |
| --- | --- | --- | ---: | ---: |
| 20 ms | 55; 54 | 93; 95 | 100 | 0.033 |
| 20 ms, and the put starts once every holder's batch has arrived | 52; 52 | 92; 90 | 100 | 0.033 |
| Down to 12 ms | 48; 48 | 79; 78 | 146 | 0.049 |
| **Both** | 46; 46 | 78; 78 | 146 | 0.049 |
| Both, down to 14 ms | 47; 47 | 82; 80 | 133 | 0.044 |
| Both, down to 10 ms and 50 writes a put | 43; 44 | 72; 74 | 185 | 0.062 |
| Both, with a looser bound on the puts in flight | 46; 46 | 78; 77 | 146 | 0.049 |

The interval is the largest of 12 ms, the time of 100 writes (at first 75; see [the bill](../store/cost.md)), and 1 ms for each attachment, and at most 20 ms. The last term bounds the writer's messages. It also keeps the reference
scale, whose groups have over 20 holders and whose bill has no room, at 20 ms. A quiet fleet stays at 20 ms too. Holders of 0.2.0 assume their own setting, so the interval changes only at feature level 3.

Real processes, 16 replicas at 15,000 writes/s over HTTP, one run of each: the steady p99 fell from 96 ms to 77 to 83 ms.
