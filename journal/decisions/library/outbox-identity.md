# Versions and ids of outbox entries

## Problem

A message had no version, so after a rollback the old codec read the new encoding: 2,500 cents as dollars. All outboxes of a
key shared one set of ids, so `enqueue` dropped a second outbox's message.

## Versions

An outbox has a version, as a command has, and a holder without it leaves the entry waiting. Version 1 is stored as 0, so
stored entries need no migration.

## Ids

These were compared by argument. `findOutboxEntry(id)` and paging by id had to keep working.

| Option | Verdict |
| --- | --- |
| Name the entry by outbox, then id | A lookup by id needs every outbox name, and a listing needs a merge |
| Name it by id, then outbox | An id may contain any separator, and stored names have no escaping |
| One record for each id, with the other outboxes' entries inside | Chosen: stored entries are already in this form |

The cost is that an attempt rewrites the records that share its id.
