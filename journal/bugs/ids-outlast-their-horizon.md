# A working group's vehicle ids stayed on disk while another group had no majority

Fixed. Security.

**How it showed.** They were still in the write-ahead log after 20 horizons.

**Cause.** A station's groups share the log's segments, and a segment was kept whole while any group needed it.

**Fix.** A segment that has been kept for five checkpoints after some group was done with it is replaced by a copy without that group. Its batches keep their places, so the format is the same.

**Cost.** While a group is stalled, one commit in four seconds also waits for a segment to be rewritten, until its minute or so of segments is done. The other groups' ids in them stay about 25 s longer than usual.

**Test.** `TestAGroupThatKeepsItsEntriesKeepsNoneOfAnothers` and `TestPowerLossWhileASegmentIsThinnedLosesNothing` in internal/station/replica/wal.
