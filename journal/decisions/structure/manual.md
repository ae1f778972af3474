# A manual of half the length

## Problem

At 04821e5a, `docs/` had 57,000 words on 24 pages, and known issues were 2,476 of the README's 3,506 words. A trial adoption by a model found the references accurate, but no task guide, and a restore procedure that was
too conditional to follow in an incident. Earlier rounds of shortening had replaced nouns by pronouns, which made sentences cryptic.

## Options

These were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Compress the sentences again | Rejected: that is what made the text cryptic |
| Delete the details | Rejected: thresholds, encodings and methods still hold, and maintainers need them |
| Move each threshold to its constant's Javadoc | The best place, but the source of nearly every package was being changed at the same time. Not done |
| Rewrite `docs/` for its readers' tasks, and move the details beside their modules | Chosen |

## Result

`docs/` was rewritten. About 30,000 words of details moved, mostly unchanged, to the READMEs of `core`, `ledger`, `server`, `client`, `backup`, `acceptance`, `benchmarks`, `model` and `tools/*`,
and the earlier runs to `journal/measurements`. The manual is thus shorter, but the repository's prose as a whole is not much shorter, and the moved text keeps its dense style.

Known issues were split by what a reader can do about them: a limit that no design removes is a contract with its reason, a limit of old data is in the upgrade guide, and the faults are on one page.

`DocumentationTest` keeps the links, anchors and the class names of the code walkthrough from going stale.
