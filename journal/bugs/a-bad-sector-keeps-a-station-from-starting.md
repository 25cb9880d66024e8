# A bad sector keeps a station from starting

**Open.** It costs a station until an operator acts, and no reading. It was caused by [a fix](a-read-error-was-taken-for-damage.md), whose cost it is.

**How it shows.** In an independent test of that fix, one old file of frames on one station could never be read again. The station stopped at each of 60 starts, and named the file. 0.10.0 started, and copied the frames back from the others, as the manual promises for a damaged disk.

**Cause.** An error of the disk in a file's list of frames, in the digests or in a copied log fails the start. The station cannot tell a bad sector from shared storage that is away for a moment, when it may have the last copy.

**What could mend it.** The station could start without the file, keep it, and try it again from time to time. Until it has been read or has expired, the station could be neither drained nor a whole copy of a group with gaps. That is not built.

**Test.** `TestAStationWithABadSectorStartsAndCatchesUp` in internal/station is expected to fail.
