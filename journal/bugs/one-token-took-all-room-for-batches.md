# One token could take all of a station's room for batches, and the others' losses were not in `observed`

Fixed. Security.

**How it showed.** A token with default limits began 130 large batches, and ended them together with a reading that was stamped ahead. Another sender had 3,000 of 5,000 readings shed, and `observed` was 1.

**Cause.** All tokens shared one limit, and the server shed batches without telling the router. Nothing limited the sum of the streams' unfinished batches, or how long a stream could leave its acks unread.

**Fix.** A token may hold no more than it leaves free, and what the server sheds is counted to the groups. Unfinished batches may take 128 MiB, beyond which the stream with the oldest is closed, and so is one that takes no acks for 30 s.

**Cost.** A token with limits can have at most a million readings waiting at a station.

**Test.** `TestTokensWithLargeBodiesLeaveMemoryForAnother`, `TestTokensThatTakeAllTheyCanLeaveRoomForAnother`, `TestAnOverloadedStationShedsWithoutOffering` and `TestTheStreamThatHasLongestLeftABatchUnfinishedIsEndedForLackOfMemory` in internal/station/ingest; `TestReadingsThatTheServerShedsAreUnobserved` in internal/station.
