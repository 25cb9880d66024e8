# A large open log could not be handed to the spare, or closed

Found by an independent test of the pair protocol, with a first grace of 120 s. At 40,000 readings a second, a writer's death stopped its group for 25 s.
After a surge of 18 million saved readings, one lost disk left two minutes `incomplete` for good, and hung the station that had the last copy.

**Cause.** The quota of 64 MB counts compressed entries. But a proposal and a close's copy spelled out every open second, which makes it up to six times longer.
From 4.2 million readings on, the new backup was over its quota and refused every batch. Over 256 MB the message itself was refused, and was built again at every request.

**Fix.** An entry depends only on earlier seconds of its own period, so only the open seconds that share a period with a sealed one are spelled out: at most eleven. The rest go as they are.
A writer takes at most 128 MB of uncompressed readings in one period's open seconds, so the message always fits. A backup allows for that growth.
A large proposal is repeated less often, and a close works out the last digests once, where it did so for each attempt and again at the end.

Counting uncompressed bytes in the quota was rejected: it would halve the capacity that is documented.

**Cost.** A backup may hold 256 MB of a stolen writer's entries, as it could already by a proposal. A group with a grace of over 11 s takes at most 700,000 readings a second.
The close of 18 million readings still holds up each of its two stations once, for about 4 s.

Tests: `TestAGroupWithALargeOpenLogGoesOnWhenItsWriterDies` and `TestAnOpenLogOfEighteenMillionReadingsIsClosedFromOneDisk`, in internal/station. Without the fix the second had not ended after six minutes.
