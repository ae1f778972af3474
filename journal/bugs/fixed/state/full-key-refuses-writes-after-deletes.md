# A full key refused every growing write after scattered deletes

**Found by** the core tester, a model.

**How it showed.** Every tenth entry of a key of 256 MiB was deleted. Each later event read about 200 MB, and was refused as `overloaded`.

**Cause.** Near the size limit, every growing write looked up all buffered changes in the tree, and pinned all their leaves at once.

**Fix.** `ReplacedBytes` keeps what has been measured until the next checkpoint, and looks up each name once. It stops as soon as the write fits, and unpins the leaves that it has passed.

**Cost.** A run makes at most 65,536 lookups. Beyond that the write is refused as `overloaded`, and its retry continues.

**Test.** `PagedStateStoreTest.measuresScatteredChangesOfAFullKeyOnceWithoutPinningTheirLeaves`.
