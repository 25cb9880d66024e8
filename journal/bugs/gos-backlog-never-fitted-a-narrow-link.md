# The Go sender's backlog never got through a narrow link

**Found by** an independent test of the clients.

**It showed** at 512 kbit/s, where none of 60,000 readings was settled before their last grace ended, although they take 30 s to send. At 1 Mbit/s a backlog held every live reading up by over 5.5 s.

**The cause.** The least window was 32,768 readings, or 950 kB, in batches of half that, whatever the link's rate. None was through within the stream's timeout, so the same batches started again. Live readings queued behind them.

**The fix.** A second limit, for each stream, on how much of a backlog the station has yet to read. It begins at 512 readings, or at what the sender has seen its live readings or its last stream carry, and is fitted so that the way takes 600 ms. Batches are cut to half of it.
The path is timed with empty batches, which a station answers as soon as it has read them. Their acks do not end a silence, since a station that cannot save answers them too.

**Options that failed.** Allowing 100 ms over the idle ping gave a fifth of a link of 1 Mbit/s, since a station reads a busy stream only once in each `commit_ms`. Allowing 700 ms made a tenth of the live readings miss their first grace.
Not tried was a lower floor for the existing window. That is halved by any slow or `unknown` ack, so one group that is down would have throttled the backlog of all the others.

**The cost.** On a fast link a new sender takes two or three seconds to reach full batches, and about 12 s with round trips of 600 ms.

**Tests:** `TestABacklogGetsThroughAnUplinkThatCarriesNoFullBatchWithinTheTimeout`, `TestLittleOfABacklogGoesAheadOfALiveReadingWhileTheStationHasReadNone`, `TestSlowAcksAreNotTakenForANarrowUplink`.
