# A surviving run hid the exits of a command that fills the heap

**Found by** an audit of the known issues, by a model.

**Symptom.** If another large run of the same operation and key survived between two exits, the heap-filling input was never quarantined, and stopped one holder after another.

**Cause.** The provisional entry of each large run replaced that of the earlier exit, and was removed when the run survived.

**Fix.** The entry of an exit with another input stays. It then confirms only its own input, so two kills with different inputs around a surviving run still quarantine nothing.

**Cost.** Two kills within a day, in large runs with one input and no surviving run of that input between them, quarantine it for 30 s. Releases before 0.4.0 ignore the new field, and take the entry for an ordinary exit.

**Test.** `QuarantineTest.survivingRunClearsOnlyTheExitOfItsOwnInput`.
