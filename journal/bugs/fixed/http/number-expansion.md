# Numbers with exponents exhausted the heap

- **Found by** the stress tester, a model.
- **Symptom.** Eight 9 MB bodies of `12345e40` caused an `OutOfMemoryError` in 4 of 8 runs.
- **Cause.** Each value was limited to 8 MiB with its numbers written out, but not their sum.
- **Fix.** `JsonDocument` limits the sum to the 12 MiB of a command's input, or to twice the length of a longer import line. The answer is 422.
- **Cost.** An import line whose numbers expand beyond that limit is refused.
- **Test.** `JsonFieldsTest.limitsTheSumOfValuesWithTheirNumbersWrittenOut`.
