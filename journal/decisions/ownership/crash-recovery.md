# The recoverer sends the records

## Problem

After a seal, each successor needs its keys' records from the dead log. Either every successor reads its
own byte ranges, or the recoverer reads them and sends them with its offers. The plan feared that the
second puts one core on the critical path.

## Options

Both were built; commit 4b9aa5e has the switch (`orgledger model --offers-without-records`). Simulated time,
16 replicas, 80,000 keys, 6,000 writes/s, a log of 170 s, three seeds:

| Offers | p99 in the first second, ms | PUTs per key | GETs per key | Peak rate / steady | Until retired |
| --- | ---: | ---: | ---: | ---: | ---: |
| With records | 272, 290, 312 | 1.04 | 1.5 to 1.6 | 6.5 to 6.8 | 11 s |
| Keys only | 283, 297, 327 | 1.04 | 2.5 to 2.8 | 8.2 to 8.6 | 11 s |

The keys-only variant had successors read the run indexes themselves, once each, and did not send byte
ranges as planned. A successor with a waiting request needs the indexes anyway.

## Choice

Offers carry the records. Runs are sorted by key hash, so a batch of consecutive keys is one range of
each run, and the recoverer never holds more than a batch. It is not on the critical path, because a key
with a waiting request does not wait for an offer. Keys-only offers remain for records above 4 MB and
for damaged runs.

The peak ratio is high at 16 replicas because the extra requests do not shrink with the fleet.

## Lookups after a mass failure

"A successor with a waiting request needs the indexes anyway" was wrong for many logs. With 133 of 400 replicas
killed, each of 267 survivors read the indexes of all 133 logs, more than its reader cache holds, and so read them
repeatedly. First-second p99 was 19.5 s.

| Option | Judgement, on paper |
| --- | --- |
| The recoverer reads the records on demand and sends them | 375 keys a second, each with several GETs, on one core that is already busy |
| The recoverer keeps the whole log in memory | Up to 64 MB a log, and some replicas recover three |
| The recoverer pushes all byte ranges at once | Goes to the wrong successors while seals still change the views |
| **A successor asks the recoverer for one key's ranges** | One message pair and a binary search; the GETs stay spread over the fleet |

With few sealed logs the direct read stays, since it depends on no peer and the indexes fit. The limit of six logs is
a guess that was not varied, and has since become [eight](takeover-prefetch.md). journal/measurements/scale.md has the runs.

Hedges made 1.03 head puts per key. After a crash the hedge delay is now five times the usual one, which still covers
a lost put.

## A message that was not needed

The plan had the preferred owner ask the holder for a key. Every forward already carries its sender's
membership record, from which the holder learns of the new owner and proposes the key by itself.
