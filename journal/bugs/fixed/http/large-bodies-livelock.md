# Queued bodies held the memory that parsing needed

- **Found by** the limits tester, a model.
- **Symptom.** Of 30 clients that each retried one 10 MB transaction, 1 was saved in 60 s.
- **Cause.** Buffers could take half of the work limit. Parsing one needed 60 MB beyond the headroom, and each refused body was replaced by a retry.
- **Fix.** A large body is buffered only if the other large buffers leave the memory for parsing and saving it. All 30 are saved in 10 s.
- **Cost.** A 512 MB heap queues four complete bodies of 10 MB at a time, not ten.
- **Test.** `BodyWorkersTest.leavesMemoryForParsingHoweverManyBodiesArrive`.
