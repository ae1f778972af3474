# Import and export formats

## Problem

An import is create-only, so importing a fragment of an organization cannot be undone. The format has to
make a fragment detectable, stay writable by a script, and hold a key with millions of request ids.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| One line per record (meter, invoice, id), grouped by `org` | A truncated file, an unparsable line or an unsorted file imports a fragment silently |
| Exactly one line per organization | Safe, but the line of a hot key has no bound |
| One line per organization, or numbered parts with `more` | Chosen. Any lost line leaves a gap or an open `more` |

People will still write two plain lines for one organization. A first pass sorts 64-bit hashes of the
names and refuses both lines. It costs a streaming parse of the file, and rules out pipes.

The export has stored bytes, not the migration format: a decoded form would lose request hashes, stored
answers and retry state, and would not cover an application on the library. Usage history names depend on
the key, so a snapshot has a hash of its `org` and refuses a rename.

Import has no checkpoint, because the content hash in each key already says what is done. A rerun costs one
GET per organization, but is not much faster (14.6 s against 18.1 s for 20,000, on a shared machine): it
builds each state again for the totals. The migration hash is of the JSON, since stored jobs have the import's time.

## What the checks found

- Of 54 respellings of the example file, none was misread and none crashed; 15 were refused with a line
  number. An empty file exited with 0, and now is an error.
- Some runs ended with a stack trace: the credential refresh timer fired after Vert.x had stopped its workers.
- Wrong guess: an export has only the ids of clients' requests. Every failed outbox attempt adds one.

## Open

- A rejected write creates a head at version 0, and the import then reports a conflict. Importing into such a
  key would have to go through its holder.
- The fleet listings are slow: 32 s for `orgs` and 56 s for `jobs` on 20,000 organizations through one replica
  (load average 67). They read one page of 1,000 organizations at a time.
