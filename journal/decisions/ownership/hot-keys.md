# Hot keys

## Problem

With HTTP through any replica and Zipf keys, 100 machines had three times the p99 of the Java client with uniform keys. Each forward cost its holder two packets.
