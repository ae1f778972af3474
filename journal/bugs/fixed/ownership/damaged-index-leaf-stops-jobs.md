# A damaged leaf of the due index stopped its partition's jobs silently

- **Found by** a tester, a model, who changed one bit of a leaf other than the first. None of 700 jobs ran.
- **Cause.** The offerer's query reached the leaf and failed. The monitor's probe read only the first entry, and found the partition intact.
  A partition with a damaged leaf also kept accepting entries, so woken keys became idle again.
- **Fix.** Once a request of a partition has met a damaged page, its holder answers all others with that error for the rest of the round. The probe then finds the damage, and the woken keys stay held.
  A probe of the whole partition would instead read up to 2 million entries every 5 s while any other key is damaged.
- **Cost.** After a repair of the page, the problem `due_index` lasts until the partition's holder restarts.
- **Test.** `IdleJobFaultTest.runsJobsOfPartitionWhoseLaterLeafIsDamaged` and `runsJobThatIsScheduledAfterDamageIsFound`.
