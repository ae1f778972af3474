# CI checked none of the newer models

**Found by** an audit of the tests, by a model. `model/check.sh --quick` had its own list, which lacked nine models and nearly all mutants.

**Fix.** Both lists must have an exhaustive search of every `*.pml` file, or the script fails. The mutants are found by their names, and `--quick` omits only most of those of `stream.pml` and `collection.pml`.

**What that showed.** `REACH_CARRIED_RECORD_CLOSED` of `closure.pml` was unreachable. A carried record and the next write used up the times, so no search had archived such a record with its new time.
A log that carries a record now has one more time. The state is reached, and the model holds in 12.6 million states.

**Cost.** `--quick` takes about four minutes on four cores, and took half a minute.
