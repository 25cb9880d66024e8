# Standing vehicles miss the first grace while a Kafka source looks for their headings

Fixed in 0.10.0. What follows first is the state of 0.9.0.

**Found by** an independent test of the fixes to the commands and clients.

**How it showed.** A source was restarted on a topic of two million messages, in a city with a later grace. For a second or two, live answers had only the vehicles that moved. They were right for their cut-off.

**Cause.** A standing reading with no heading [waits](a-source-forgot-headings.md) until the past, or a backlog, has been read.

**Rejected.** Sending it at once, as 0.8.0 did. The first copy stands, so it would be missing from its direction's answers and history for good.

**What no fix can do.** Take two topics that differ only in one unread message: in one the vehicle arrived eastwards, and in the other westwards. Until the source has read that, it cannot tell them apart,
and reading can take longer than any grace. What it sends before then lacks the promised heading in at least one of them, for good.
So it waits while a later grace can still save the reading. At the end of the last it sends the reading as it is, since the only other choice is to lose it.

**What a fix could do.** That argument covers only messages which no source has read. After a quick restart, nearly all of the wait is for messages that the last one had read, up to [a day's](a-restart-forgets-a-long-stand.md).
Headings kept on disk or in a topic would spare that. This was not tried.

**Mended in part.** While readings wait, the source renews no [lease](a-dead-source-looks-like-an-empty-road.md). So if that takes over about 4 s, a queue does not pass for an empty road.

`TestANewKafkaSourceKnowsTheHeadingOfAVehicleThatHasStoodForLong` once lacked its heading, with `-race` at a load of over 200. It has 100 MB to read within a grace of 20 s, so this is the likely cause. That was not proved.

**The end.** No reading waits. Sending one without its heading was rejected because it went missing from its direction in silence, and answers now count it in `without_heading`.
A source [looks back](../headings.md#after-a-restart) for at most a second before it begins on a partition, and no longer searches.

**Test.** `TestASourceThatStartsHoldsUpNoLiveReading` in internal/kafka.
