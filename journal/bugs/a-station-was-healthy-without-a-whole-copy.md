# A station was healthy without being a whole copy

Fixed. Lost data, for an operator who changes disks by `/healthz`.

**How it showed.** In an independent test of the stations, in two ways.

- A group's three stations stopped in turn, so that their substitutes had nobody to copy from. They came back with empty disks, each once the one before said 200. Half of a window was then `incomplete` for good. The status had said "0 of 3" throughout.
- Half of a station's oldest file of frames was overwritten. After a restart it said 200 and counted as a copy. The same on a second disk, and an empty third, lost 57% of a window.

**Cause.** The status asked whether a former member might have frames that a member lacked, and health did not. Former members were told that the members were whole by a third rule.
And a start took a file's list of frames for the frames. Only the slow scrub read them, from the newest back.

**Fix.** `whyNotWhole` in the frame store is the one rule, for health, the status and what former members are told. A member has read its own frames, has compared them with each member's, lacks none that a former member may have, and has synced what filled its gaps.
Frames that have not been read since the start count for no hand-off, and so for no drain, nor for cutting a log. Damage that is found later begins the comparison again.

**Cost.** After a start a station reads all its frames, within the CPU that backfill may take, before it is healthy. That grows with the retention and with any hold.
A member that lacks frames stays unhealthy until the former members that may have them return or are forgotten, or the frames expire.

**Test.** The simulation now reads the disks whenever a station becomes healthy, and each minute after that, in every scenario (internal/lab/sim/wholecopy_test.go). Without the fix, `TestNoStationIsHealthyWhileOnlyAFormerMemberHasItsFrames` and `TestNoStationIsHealthyWithFramesThatItCannotRead` each failed in all of 8 seeds.
