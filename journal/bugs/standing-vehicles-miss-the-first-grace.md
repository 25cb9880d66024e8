# Standing vehicles miss the first grace while a Kafka source looks for their headings

**A limit.**

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A source was restarted on a topic of two million messages, in a city with a later grace. For a second or two, live answers had only the vehicles that moved. They were right for their cut-off.

**Cause.** A standing reading with no heading [waits](a-source-forgot-headings.md) until the past, or a backlog, has been read.

**Rejected.** Sending it at once, as 0.8.0 did. The first copy stands, so it would be missing from its direction's answers and history for good.

**Why no fix keeps the promises.** Take two topics that differ only in one unread message: in one the vehicle arrived eastwards, and in the other westwards. Until the source has read that, it cannot tell them apart,
and reading can take longer than any grace. What it sends before then lacks the promised heading in at least one of them, for good. Headings kept on disk would not help, since the message may have come while the source was down.
So it waits while a later grace can still save the reading. At the end of the last it sends the reading as it is, since the only other choice is to lose it.

**Test.** `TestASourceThatStartsHoldsUpOnlyReadingsWhoseHeadingIsInUnreadMessages` and `TestNoReadingWaitsForItsHeadingUntilItIsLate` in internal/kafka show what holds.
