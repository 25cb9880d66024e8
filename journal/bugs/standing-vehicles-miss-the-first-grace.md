# Standing vehicles miss the first grace while a Kafka source looks for their headings

**Open.** Other.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A source was restarted on a topic of two million messages, in a city with a later grace. For a second or two, live answers had only the vehicles that moved. They were right for their cut-off.

**Cause.** A standing reading with no heading [waits](a-source-forgot-headings.md) until the past, or a backlog, has been read.

**Rejected.** Sending it at once, as 0.8.0 did. The first copy stands, so it would be missing from its direction's answers and history for good.

**Test.** `TestASourceThatStartsHoldsUpNoLiveReading`, which is expected to fail.
