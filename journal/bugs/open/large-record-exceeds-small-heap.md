# A large change record can exceed a small heap (open)

Found by a developer, a model, on real processes.

**Symptom.** A replica with `-Xmx128m`, a quarter of the smallest heap that the manual recommends, exited with an `OutOfMemoryError`. It had organizations of 1,000 values of 30 KB, and got transactions with conditions on all of them, which overwrote one value of 3 or 4 MB.
That happened in 2 of 4 runs of the build 7366ab20, and not in one run each of 0.3.0 and 39132580. Six writers of 4 MB without such organizations caused no exit.

**Cause, from one heap dump.** The largest objects were a buffer of 16 MB in `LargeRecordWriter`, and an array of 12 MB, probably for its compression. A record has the input, the new value and the earlier one, and is counted only after it is built.

**Partial fix.** The buffer gets its size at once, and the compressed bytes are copied only into the frame. A record of 12 MB allocates 36 MB instead of 66 MB (`LargeRecordEncodingTest`). With two runs at a time on four cores, the earlier build exited in 2 of 2, and this one in 0 of 4. With six at a time, no build exited.

**Left.** The record is still counted after it is built, and as two copies, while three exist until the frame is complete. The admission could reserve the size, and the frame could share the compressed array, as a head's does. With 512 MB, nine such organizations and values of up to 8 MB, one run of 60 s saved 138 writes without an exit. No test shows the exit.
