# New disks beside seconds in doubt left resends unknown

Fixed. Hang. No status or count was wrong. Found by a test of [the fix that copies seconds in doubt](new-disks-are-healthy-beside-seconds-in-doubt.md).

**How it showed.** A member stayed down after a power cut. The other two got new disks in turn, each once all said 200.
Resends of readings that had been saved before the cut were then `unknown` for the rest of the horizon, also after the third had returned.

**Cause.** A new process copied the sealed seconds' entries only of closed epochs. The copy of a log in doubt has only the open ones.

**Fix.** It copies them of an epoch that waits too, up to the witnesses' newest frame, and looks again after the close. It does not ask a member that has yet to reply.
A copied second is now read without the random wait that spreads searches of the log. With that wait, the new copy answered later than the original had.

**Cost.** The copying that followed the close now comes before it.

**Test.** `TestResendsKeepTheirStatusThroughNewDisksBesideSecondsInDoubt` in internal/station.
