# A large value on a slow peer link sealed a healthy replica

Found by the core tester, a model.

**Symptom.** One transaction of 8 MB at 30 Mbit/s caused a seal with `reason=partition`. Four at 100 Mbit/s sent 254 MB.

**Cause.** Pings waited behind the frame. The router resent it through the relay, which blocked that link too, and queued another
copy every 1.5 s.

**Fix.** Messages of 64 KiB or more have their own connection, which drops a forward or answer while an earlier copy is unwritten.
A connection for pings instead would have doubled the connections of every fleet. The duplicate filter dropped a message that
1,024 others had overtaken, so it now keeps the missing ranges instead of a window.

**Cost.** One more connection to each peer that gets such a message. During a deploy, an earlier release may drop an overtaken
large message, which is then resent.

**Test.** `TcpNetworkTest.deliversSmallMessagesAndDropsResendsWhileLargeFrameWaits`,
`DuplicateFilterTest.acceptsLateMessageUntilTooManyOthersAreMissing`
