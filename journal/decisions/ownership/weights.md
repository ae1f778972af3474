# Weights

## Problem

Placement gave every replica the same share of the keys, whatever its size or speed.

## The score

A member with weight `w` and hashed score `u`, scaled to between 0 and 1, gets `w / -ln(u)`. Its share of the keys is then proportional
to `w`, and a change of `w` moves keys only to or from that member.

A logarithm for each member was the reason for [having no weights](rendezvous-hashing.md): it costs 7 times the lookup. But the function grows with `u`,
so members of equal weight compare by their hashes alone. A lookup finds the best member of each distinct weight, and compares only those by logarithm.
A uniform fleet computes none, and has exactly the placement of release 0.2.0.

A weight is part of the member's **advertisement**, which has a revision and merges like the member's state. No advertisement is published below feature level 3.
