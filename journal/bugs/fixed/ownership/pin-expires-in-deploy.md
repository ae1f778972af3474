# A dominant key lost its pin in a deploy

- **Found by** an independent tester, a model, on real processes (F4).
- **Symptom.** In a fleet of two, the pin ended 10 s after the drain, and the key could move to the cold process.
- **Cause.** Without the loads of joined peers, no key rates reached the pins, which then counted as unused.
- **Fix.** Without those loads no key is pinned, but a busy key stays pinned.
- **Test.** `SmallFleetTest.keepsPinOfHotKeyWithoutJoinedPeer`.
