# A station panicked when a chunk of the log arrived while the same entries were being synced

Fixed. Crash.

**How it showed.** `slice bounds out of range` in `logCopy.record`, in a simulation that handed a node several messages before it advanced. Real processes do that, and the ordinary seeds never did.

**Cause.** The chunk replaced the entries by their equals, so they were due to be written again. The write that was under way marked them as durable, and they were evicted from memory before the next one needed them.

**Fix.** An entry counts as durable only if it has not been replaced since its write began. The simulation has a test in which stations take their messages in turns.

**Cost.** None.

**Test.** `TestEntriesThatAreReplacedByTheirEqualsDuringAWriteAreWrittenAgain` in internal/station/replica. `TestThePromisesHoldWhenStationsTakeSeveralMessagesAtOnce` in internal/lab/sim looks for others of the kind.
