# Frames that could not be synced at a start were never handed off

Fixed. Lost data, after one passing fault of storage that a group's stations share. [The fix for read errors](a-read-error-was-taken-for-damage.md) had left it.

**How it showed.** In an independent test of that fix, syncs of files failed for 3 s while three stations with a retention of a day started. They became healthy, with 3 of 3 copies, and answered in full. They were then drained and forgotten one by one, and 96% of a window of 130 s stayed only in their folders.

**Cause.** A start syncs the file that the last process was writing. If that fails, the file's frames count as missing, so that they are fetched and written again. But they were not offered to others either, so no member could mend another, and a hand-off was acknowledged without them.
A file is written for a sixtieth of the retention. With the default, the log still has most of its seconds.

**Fix.** Such frames are offered, like those that cannot be read. Each member fetches them from another, and writes them again. It costs nothing.

**Test.** `TestFramesThatCouldNotBeSyncedAtAStartAreHandedOff` in internal/station/framestore.
