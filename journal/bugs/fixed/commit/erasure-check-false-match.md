# The simulator's erasure check matched by chance

- **Found by** random seeds (7300189), and again by the reviewer of the test history, a model (93000560).
- **Symptom.** The seeds failed with erased content in another key's head, or in a run, although none was there.
- **Cause.** A rejection message has its digest in hexadecimal. The check searched for 8 bytes of that text, which are only 32 bits,
  and the names of timer entries have many hexadecimal digits.
- **Fix.** The check decodes hexadecimal digits as it scans, and compares all 64 bits. Every stored message has all 16 digits, so it misses nothing.
- **Cost.** None in the product.
- **Test.** `ErasureCheckTest.matchesOnlyAll64BitsOfMarker`, and both seeds.
