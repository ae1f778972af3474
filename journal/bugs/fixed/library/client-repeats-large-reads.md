# The Java client repeated reads whose response was in transit

Found by the client tester, a model. Over a link of 30 Mbit/s, it received 72 to 80 MB for 24 MB of results.

**Cause.** Only a whole frame ended a silence.

**Fix.** Any bytes of a frame do. Bare acknowledgements do not, since a replica with a blocked protocol thread still sends them.

**Cost.** One atomic addition for each read of a frame.

**Test.** `SlowLinkTest`.
