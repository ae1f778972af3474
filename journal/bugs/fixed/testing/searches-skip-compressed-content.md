# Three searches for erased content did not decompress objects

Found by a developer, a model, who read all such searches after several testers' scripts had become vacuous.

`ErasureApiTest`, `ErasureUpgradeTest` and `PausedImportTest` searched raw bytes, and so could miss change records and batches. They now use `ZstdFrames`. Two of them now also find their marker before the erasure. So does `StandbyCommandsTest`, whose search was vacuous: it looked for a job in `get --entries`, which prints none. The simulator's and the acceptance test's searches already decompressed.
