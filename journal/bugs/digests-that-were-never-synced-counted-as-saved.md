# Digests that a killed process had never synced counted as saved

Fixed. No loss of readings was seen. A tester found it by reading, and another showed on real processes that the next process never synced that file.

**How it showed.** A station was killed between a write of digests and its sync. The next process read them from the kernel's cache, did not write them again, and said that it was healthy.
A power cut could then drop them. The same followed a sync that had failed. Without its digests, the last copy of a frame cannot be proved to a new member.

**Cause.** `chain.Open` trusted whatever it could read. The log and the frames sync such files first.

**Fix.** It syncs the newest file and the folder. If that fails, those digests are written again. A write that fails is cut off its file.

**Cost.** Two syncs at a station's start.

**Test.** `TestDigestsThatAnEarlierProcessLeftUnsyncedAreDurableAfterASync` in internal/station/chain.
