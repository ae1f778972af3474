# Gossip, relays and the partition rule

## Gossip

A change must reach 1,000 views in well under a second, with few connections and almost no store requests.

| Option | Calculated for 1,000 replicas | Verdict |
| --- | --- | --- |
| Poll the member list every second | 1,000 LIST/s, $430 a day, and no states | Too slow and too expensive |
| The origin sends to everyone | 1,000 connections, mostly cold | A first packet can take seconds |
| Piggyback on pings to random peers | About 10 rounds of 200 ms, on cold connections | Too slow |
| Flood over 4 ring neighbors and 4 fixed fingers | 8 messages per replica and change, on warm connections | Chosen |

In the simulator a kill is in all 1,000 views after 140 ms, most of which is the seal. Flooding
loses facts when peers are dead, so acks carry a digest of the table and a mismatch starts a full exchange.

A member object's name holds its identity, so a joiner needs one LIST and no GETs. The name has no
state. A joiner takes every listed log as joined, and its first exchange corrects that. A replica that
knows a member only from a listing must still pass on its announcement, or the flood would stop there.

The cost that remains is the view: it is rebuilt in full for each change. Second-hand facts are therefore
published at most every 50 ms. Simulating 1,000 replicas through a cold start still takes minutes.

## At-most-once delivery

Dropping every message that is not newer than the last would need one number per sender, but would lose
whatever is in flight when a route changes. A window of 1,024 sequence numbers per pair of logs tolerates
that reordering. Without the filter the duplication scenario fails for 20 of 20 seeds.

## The partition rule

- **A published count must never be too high.** If roots kept the count from before the partition, each side
  would read the whole fleet's size and yield. Roots publish nothing until a census runs. A count that is
  still growing is safe to publish, so the larger side does not wait for its census to end.
- **The pair of count and lowest log id can tie** between two replicas that reach the same members but not
  each other. Their own log ids break the tie.
- **A slow first packet looks like a partition.** Treating all links alike made a replica seal itself in 20 of 20
  seeds of the delayed-packet scenario. Only the loss of a link that was working triggers the rule
  at once; otherwise it waits 7 or 15 s.
- **That wait stranded the interior of the losing side.** In 1 of 250 seeds of a split of 16 against 15, three members
  had all their peers on their own side, lost no link, and stayed for 16 s. Census pings now report the
  lost link to everyone they reach. Over 1,500 seeds that split now ends after p50 1.6 s and at most 4.5 s.
- **The self-seal competed with the replica's own commits.** From the cut to the seal in every view took
  p99 1,600 ms and at most 1,740 ms with 16 replicas, against a budget of 1,650 ms. The replica now stops committing first,
  and a rival's root is polled every 100 ms instead of 200 ms. Together they give p99 1,260 ms and at most 1,350 ms; they were not measured separately.
- **Rejoining needs a gate.** A replica that rejoined on a timer would be back in the other side's views
  through the challenge, and attract keys that nobody can forward to it.
