# Recording the shard layout

## Problem

A process with reordered, missing or foreign shards would find no head for a key and start it again
at round 1. Creation spans several buckets, has no transaction, and can be run by many processes at once.

## Options

| Option | Drawback |
| --- | --- |
| Store the URLs in the first shard | A server's address could never change |
| Store cluster id, index and count in each shard | Two processes that start together with shards (A, B) and (A, C) both succeed |
| Write the later shards first, then the first once | A mistyped first shard adopts the later shards of a live cluster |
| Give each shard a random id, and add the ids to the first by compare-and-swap | The first shard's object is written twice |

## Choice

The last: one put decides the layout, and any process can finish an interrupted creation. A store
with one shard needs only the first put.

Placement hashes the digits that already start each name, so that the listings of one key's pages
and one log's runs stay one request.

## Failure

A listing of the whole store returned `cluster` once per shard. A shard's listing now has only the
names that are placed on it.
