# Fuzzing the decoders

## Problem

A checksum stops random damage at the frame, so byte-level fuzzing never reaches the logic behind it. The
logic is what a bug in another release, or in a client, would reach.

## Choice

`Mutator` changes one field of a parsed message, at any depth, and the test recomputes the checksum. The result
goes to a live engine in the simulator, where any exception ends the run. A coverage-guided fuzzer was not
tried: one input takes a whole simulated takeover, and the schema already gives the structure.

## Findings

| Found by | Fault |
| --- | --- |
| Peer fuzzing | The duplicate filter looped forever on the highest sequence number |
| Storage fuzzing, 2 of 9,600 seeds | A page with names outside the range of its reference broke an invariant in the next checkpoint |
| Storage fuzzing, 1 of 19,200 seeds | A stored version at the top of its range overflowed with the next write. An import could set one too |
| Ledger fuzzing | A `usage.before` beyond the range of quarter hours failed as a bug, not as invalid input |
| Reading, then a test | A decimal of 10 MB from a Java client blocked the protocol thread for more than the test's 60 s |
| Reading | An unknown member state threw on the protocol thread of a replica or client |
| Reading | A timer queue entry without its record would have stopped each holder of the key in turn |
| Reading | Peer frames had no checksum, although a handoff stores the state that it receives |

The first 2,400 storage mutations found nothing, not even the two faults that stored bytes could reach. Those
need one particular field, so reading the code was faster than adding seeds.
