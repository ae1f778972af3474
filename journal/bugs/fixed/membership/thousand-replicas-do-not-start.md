# 1,000 replicas did not start together

- **Found by** the lead, a model, [on 100 four-core machines](../../../measurements/separate-machines-0.4.md#answers) at 25ca33cd, which has the [fix for peer keys](mass-start-overloads-first-shard.md#again-through-connections).
- **Symptom.** With starts spread over 10 s, and over 55 s, the first of eight shards stopped answering in time, and replicas exited with `did not join within PT1M`. The shard's load grew faster than the fleet.
  Once it was slow, it got 48,000 probes in 20 s, and 17,500 connections.

| Replicas that had joined | Top-level GETs a second | Top-level puts | GETs of peer keys | Root puts | Responses, MB/s | Connections |
| --- | --- | --- | --- | --- | --- | --- |
| 195 | 330 | 45 | 140 | 40 | 3 | 2,120 |
| 395 | 860 | 130 | 300 | 140 | 9 | 2,846 |
| 574 | 2,100 | 270 | 540 | 310 | 19 | 3,136 |
| 677 | 3,300 | 330 | 910 | 370 | 36 | 3,784 |

## Causes and fixes

Ten replicas shared four cores, so handshakes were slow and members were sealed. The simulator showed none of this until it had both: each replica stalled for a mean of 0.6 s every 10 s, and each link opened after a mean of 0.7 s.
Every replica then reacted to events whose number also grows with the fleet.

| Term | Cause | Fix | Count before | After |
| --- | --- | --- | --- | --- |
| Top-level GETs | Each replica polled `quarantine` four times a second or more after any member's failure | After 12 such polls, one a second | 46 in 10 s for each replica | At most 12 |
| Top-level puts | Each replica with a new suspect put `challenge` twice a second | After its first put it relies on the challenges of others, which its polls show. The fleet repeats about 50 a second | 3,039 in a start of 160 | 927 |
| Bytes | Each joiner listed all of `changes/`, and each member 1,000 names every 30 s, for the first name | `ShortListing` | 3,000 names of 3,000 | 8 |
| Bytes | Each member listed `members/` once a minute | The fleet lists as often as 100 members | 160 a minute at 160 | 100 |
| GETs of peer keys | A key whose announcement was late or lost was read by every member | A member floods a key that it has read, and repeats announcements after a lost connection | Not counted | |
| Bytes | Every 12 such GETs listed all keys | A listing waits for a quarter as many GETs as there are known keys | Not counted | |
| Probes | At the onset of a slow shard, each replica ran eight trials, and probed for each of eight peers | Two trials if a peer asks too, and one probe at a time for all peers | 15 requests a second for each of 200 replicas | 2.7 |
| Roots | An overdue poll of `challenge` caused a commit in every tick | One a second | 9 a second for each replica, in a stall | 1 |

`orgledger replica` also waits 10 minutes for its store and its peers, where it exited after one.

With the fixes, such a simulated start of 20 replicas a second sent the first shard 2,000 requests a second at 400 replicas, 2,900 at 700 and 3,700 at 1,000, while 194 members were sealed.

The causes of the peer keys' GETs are inferred, since the simulator has none: the shard had one listing for every 12 GETs.

## Costs

- While members fail for over 3 s, a quarantined operation is known up to 1 s after its entry, and not 0.25 s.
- In a fleet of over 25, a replica's second suspect that is no neighbor can be sealed 2 s later, if others challenge too.
- A replica with a wrong endpoint logs its errors for 9 minutes before it exits.

## What remains

- Each join lists the members and the peer keys once, about 0.5 MB at 1,000 replicas. That is 10 MB/s at 20 starts a second.
- Each replica polls `challenge` once a second, and sends about two probe requests a second to a shard that stays slow.
- The 16 maintainers of the history list all of `changes/` every 5 s.
- [On the same kind of machines](../../../measurements/separate-machines-0.4.md#1000-replicas-at-5693a55b), all 1,000 now start, with 554 rejoins in the first minutes.

**Tests.** `FirstShardLoadScenarioTest`, `LatestTimeListingTest`, `BucketTest.continuesAShortListing` and `PeerKeysTest.passesOnAKeyThatItHasHadToRead`.
