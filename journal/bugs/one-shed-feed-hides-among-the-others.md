# One feed that is shed hides among the others

Fixed in 0.10.0. No count was wrong.

**Found by** an independent test, which asked whether `observed` can be too high.

**How it shows.** One sender had 1,500 readings a second for a street, and a token whose `bytes_in_per_s` allowed half of that. Another sent 30,000 a second elsewhere in the same group.
The street's windows had 44% and 54% of its readings. Their `observed` was 0.93 and 0.96, they had no `doubt`, and the verdict was `moving`. The sender was told `shed` for the rest.

**Cause.** A frame has one shed share for all of its group's cells. That is right where vehicles are shed by a hash of their id. But a token's rate sheds the batches of one sender, and a station that is short of room sheds only what it receives.
If those readings lie in a few places, and are under a tenth of the group's, no answer is in doubt.

**Fix.** Only the vehicles that a writer asks all its routers to shed are still a share of the group. Any other shed reading is counted by cell and class, in its own second, and a delayed one with its age.
`observed` is multiplied by `count` over `count` plus those, so it is a floor wherever in the cells they lay. Other cells are no longer blamed at all.

| option | why, or why not |
|---|---|
| Put an answer in doubt for any shedding | One batch that came too late would cost a whole district its verdicts for five minutes. |
| A shed share for each cell | A street's feed would hide among the rest of its cell, as [refusals](../doubt.md#refusals) did. |
| The greatest share that any router sheds | One busy router with 1% of each group's readings would blank the city. |
| Count them as refusals | The first plan. Refusals count in the second of the refusal, are lost with a writer, and lower `observed` only where they outnumber the saved. A backlog would have put live windows in doubt, and left its own whole. |
| **Rows like those of refusals, which travel with the totals of shed readings** | Chosen. The totals outlast a change of writer. A bit of the class tells the rows apart, so logs, frames and the archive's notes keep their layout. |

**A wrong guess:** that they could stay in the group's share as well. A lone feed that lost half would then have had an `observed` of a quarter.

**JSON that is refused undecoded** has no known place. It is placed like a sample of its token's last 256 readings. Only for a token of which the station has read nothing is it still a share of the groups:
no node has seen where those readings lie.

**Cost.** A quiet street in a busy cell loses its verdict to a little uneven shedding of that cell. A router spends one addition to a map on each such reading.

**Tests.** `TestAFrameShowsThatAllOfOneCellWasShedThoughItsGroupIsBusy`, `TestOneFeedThatIsShedDoesNotHideAmongTheOthers`, `TestJSONThatIsRefusedUndecodedIsPlacedLikeItsTokensLastReadings`.
