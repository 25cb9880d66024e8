# A merger that had not heard of an added grace left its readings out of history

**Found by** review/cutoffs with seed 66204. A wrong answer, and lost data in history. 0.8.0 has it too.

**How it showed.** A merger was cut off while a grace of 4.5 s was added, and heard the stations again three seconds before a leader. Three queries had a bin that was `ok` and `final` without that grace's readings: 236 of 252 in one.
With both mergers cut off from the coordinators alone for 35 s, three or four bins were short.

**Cause.** A merger refuses first frames that list a grace which it does not know, and no window can be answered without those. But an addition to a bin is made of later frames alone, which list none.
So it wrote the addition from the graces that it knew. A row that the store has is never made again. The mergers' tests missed this, since their stations listed the graces in later frames too, as real ones do not.

**Fix.** A later frame is taken only if its group's first frame of the second before it is due, or of a later one, has been taken, or if the leader has twice given the time, and no grace could have begun since.
The second way serves groups that send no first frames. It is closed once any frame has shown an unknown grace. Listing the graces in later frames would have changed frames that members must make alike.

At first a confirmation's difference, which lists no graces either, passed for a first frame. An independent test of the fix still saw short bins in 7 runs of 20. With differences left out, 14 of 14 were whole.

**Cost.** A merger that has just started, or hears no leader, fetches a later frame again if it came before that evidence. Rows that were written short stay so.

**Test.** `TestAMergerWhoseViewLacksANewGraceWritesNoAdditionWithoutIt` in internal/merger, whose stations now make later frames as real ones do.
