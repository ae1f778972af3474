# After the loss of a zone, some keys waited 3 s for a repeated offer

- **Found** by `simulate --deploy 60 --zonal --faults zone`: the slowest write took 5.2 to 5.3 s in all three seeds, while the median of the failed keys was 1.7 s.
- **Cause.** The seals of 20 logs spread over about a second. A recoverer that knew of more seals than the successor offered it a key that the successor's view still placed on a dead member. The successor dropped the offer. With over eight sealed logs, the key's next request then waited 3 s for it.
- **Wrong guess.** That the offer had gone to a dead successor. A trace showed it arrive at the right one 50 ms before the request.
- **Fix.** The takeover keeps such an offer while it is idle, as it keeps a prefetched head.
- **Test.** `ZonalFleetTest.keepsOffersThatArriveBeforeTheLastSealOfZone`: 16 late offers before, none after.
