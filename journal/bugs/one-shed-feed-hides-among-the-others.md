# One feed that is shed hides among the others

Open. No count is wrong.

**Found by** an independent test, which asked whether `observed` can be too high.

**How it shows.** One sender had 1,500 readings a second for a street, and a token whose `bytes_in_per_s` allowed half of that. Another sent 30,000 a second elsewhere in the same group.
The street's windows had 44% and 54% of its readings. Their `observed` was 0.93 and 0.96, they had no `doubt`, and the verdict was `moving`. The sender was told `shed` for the rest.

**Cause.** A frame has one shed share for all of its group's cells. That is right where vehicles are shed by a hash of their id. But a token's rate sheds the batches of one sender, and a station that is short of room sheds only what it receives.
If those readings lie in a few places, and are under a tenth of the group's, no answer is in doubt.

| option | why it was not built |
|---|---|
| Count such readings by cell, as refusals are | The cure, since `refused_share` is a ceiling wherever they lay. Stations tell a writer only a total for each second, so it changes their messages and the frames. |
| Put an answer in doubt for any shedding | One batch that came too late would cost a whole district its verdicts for five minutes. |

**Until then.** `gridline status` shows `SHED/S`. Give a token a rate that is above its feed's.

**Test.** `TestAFrameShowsThatAllOfOneCellWasShedThoughItsGroupIsBusy`.
