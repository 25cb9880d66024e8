# The frames of a spare that was cut off stayed on its disk alone after the pair had died

Fixed. Lost data. No count was wrong. Found by a test of [the fix for a spare that is up](a-recorded-second-waits-for-a-dead-pair.md).

**How it showed.** A spare was cut off from its pair for 3 s, and both of the pair then died. Two other stations took their seats, and all said 200.
The spare's disk was replaced, and every second of that epoch became `incomplete`.

**Cause.** The record had passed the spare's newest frame. Without the digests in between, none of its frames led to the record, so the new members refused them all, and stopped waiting for them.
To take them for good on the spare's word would let a thief change recorded frames.

**Fix.** Once no member has the recorded digests, members copy the frames that lead to a witness's link in the row: its newest, or the end of a chain that it has made over its gaps. They are not healthy before.
They keep those digests apart, as hearsay. If the recorded ones turn up and differ, or the witness is banned, they drop the frames again. So a thief's frames reach no answer that it could not have given itself.

**Found again.** A tester showed the fix on real processes, and three flaws in simulation. The row had only the links before the first gap and after the last, and the former only if it was older than the record.
So frames between two gaps, or between the record and a gap, stayed on one disk. A witness with gaps now makes a second chain, with zeros for the digests that it lacks, and the row has the end of that.
And a ban of one witness made another drop its own frames of the seconds that the first had claimed. It now keeps those whose digests it has.

**Not chosen.** A second anchor, which all three members have reported, leaves out the spare's last 5 to 10 s. To close that gap the store would need every second's digest of every group.

**Cost.** A link more in a witness's evidence, and a new kind of row in the files of digests. A witness with gaps keeps an epoch's digests twice. A ban of that spare gives up its frames, as it did before.

**Test.** `TestTheFramesOfASpareThatWasCutOffReachTheNewMembersAfterBothOfAPairHaveDied`, `TestTheFramesOfASpareAreCopiedWhereverItsGapIs`, `TestTheFramesBetweenASparesGapsAreCopied`, `TestABanDropsNoFrameThatAWitnessHadFromItsWriter` and `TestWhatAStolenSpareHasClaimedOfRecordedSecondsDoesNotLast` in internal/station.
