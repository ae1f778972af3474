# A fence could skip a slot that its listing omitted

- **Found** by reading `SlotScan` while adding zonal buckets. No run had shown it.
- **Symptom.** A seal could omit the last batch of a log, and so lose its saved writes.
- **Cause.** A segment in slot n + 16 proves that slot n was occupied, so the scan moved past slot n, and assumed that the listing had shown it. A listing of several pages is no snapshot: beside a running writer it can show the later slot and omit the earlier one.
  If the log had no later batch, no gap revealed the omission. A regional stream needs over 1,000 names, or a store whose single page is no snapshot. Three unsorted zonal listings make it likelier.
- **Fix.** A scan that has moved past a slot without reading it lists again. That listing begins after the slot was saved.
- **Test.** `ZonalScenarioTest.includesSegmentThatFirstListingOmits`, with the mutant `rule16/fence-skips-unlisted-slot`.
