# A station that was paused beyond the retention passed for a stolen one

Fixed. Misleading output.

**How it showed.** Seed 88 of the simulation with moving shards and an archive failed with "refused foreign data".

**Cause.** The station was paused for 340 s with a retention of 30, and sent one more frame when it woke. The group's row had forgotten the epoch that named it.

**Fix.** A frame from before the row's oldest epoch is refused, and not reported.

**Cost.** A thief's frames of such seconds are refused in silence.

**Test.** `TestAFrameFromBeforeAGroupsEpochsIsRefusedButNotReported` in internal/merger.
