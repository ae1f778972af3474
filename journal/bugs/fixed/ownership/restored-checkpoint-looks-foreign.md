# A holder did not recognize its own restored head

**Found by** simulator seed 730000133.

**Symptom.** A key kept serving, but never finished its checkpoint, and so never moved. Its holder reported `changed during its round`.

**Cause.** The checkpoint's put was applied, and the head was deleted from outside before the holder had read it back. The feature level rose, and the head was restored.
The holder then repeated its put in a frame of the new level. A swap recognizes its own earlier put by the bytes, which now differed.

**Fix.** The repetition has the bytes of the first put, like any other retry. A reserved head takes the same path.

**Test.** `CreationMarkerScenarioTest.recognizesOwnCheckpointThatIsRestoredAfterRiseOfFeatureLevel`.
