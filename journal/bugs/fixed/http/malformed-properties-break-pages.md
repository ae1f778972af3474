# One Java event made pages of the feed malformed

**Found by** an independent tester, a model, on real processes of 0.3.0.

**Cause.** A holder stores a Java caller's `properties` unchecked, and `ChangeJson` copied them.

**Fix.** Text that is no JSON is rendered as a string. A check in the holder would cost every event a parse, and would not repair stored records. A page now parses each event's properties once.

**Test.** `MalformedPropertiesTest`.
