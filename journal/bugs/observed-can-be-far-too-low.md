# `observed` can be far too low

Open for shed readings, and a limit for outages. `observed` is promised as a floor for the area's groups. For one street it [can be too high](one-shed-feed-hides-among-the-others.md). No count is wrong.

**Found by** [an independent check](../independent-check.md).

**How it showed.** The first second after an outage had 0.12, with 99.7% saved. An outage whose readings were all saved in later graces stays unobserved. A burst of refusals lowers it for a quiet street in a busy cell.

**Outages: a proof.** Take two runs in which a group is down for the same seconds. In one, every sender resends. The other has further senders, which try once during the outage and give up.
No node hears of those, so both runs get the same answers. The second may lack any share of its traffic, and must not be called observed. So neither is the first. That is a [limit](../../docs/known-issues.md).

**Mended in part, and undone.** Refusals were set against what their cell saved in the same second alone, so a burst lowered every window that held it. Frames then went on telling what the cell saved, for up to a minute, until that outnumbered them.

**What was left.** A window that ended before then was still too low, since it did not know what was saved before the burst. That needs [a sum for each query in each second](../observed.md#measure-and-do-not-estimate), which was not built.
And a reading that is shed in one grace still counts once the next has saved it. A later frame could give the share back. But shares of an outage and of shedding add up to more than 1, and a bin of history cuts that off, so to subtract would call an outage observed. It needs counts in place of shares.
An independent test had 0.50 for seconds of which every reading was resent and saved. Within one grace it had 0.993: a station that does not know of a past loan tells the home what it shed, and the borrower then saves it.
Both came with [counting shed delayed readings](a-late-feed-that-is-shed-is-fully-observed.md), which stays, since too high a share is worse.

**Tried: giving the share back** ([patch](../../experiments/shed-given-back.patch)). A later frame states a negative share for what its grace has saved, and mergers add up signed shares. `TestWhatIsShedInOneGraceAndSavedInTheNextIsNotMissed` then passes.
But `TestRandomFaultsWithLaterGraces`, with such frames added, fails on history: 0.967012 where 0.967148 was observed. A stored row holds a share from 0 to 1, and the charge and its return can fall in different rows.
So history would disagree with the live answer, and a row that is cut off at 0 could come out too high. It needs signed rows, in a format that 0.8.0's stores lack. The patch is not applied.

**Considered for loans.** The home could pass a lot on to the borrower of its four named readings. But a loan is mostly of some slots, so the rest of the lot would then go missing from the home's share, which errs upwards.

**How it ended.** Refusals have [a figure and a reason of their own](../doubt.md), so no verdict depends on how far they lower `observed`: wherever they do, `refused_share` is over a half. The rows after a burst are gone.
They still lower it where they outnumber what is known to have been saved, since 0.9.0 promises that, and a program that tests only `observed` would otherwise trust a feed that is wholly late. For a quiet street that is the only true floor: a frame does not say where in its cell a refused reading lay, so all may have been that street's.
An exact figure is possible, at the costs above, and was not built. A low one only withholds a verdict.

**Test.** `TestASecondOfAnOutageCountsItsResentReadingAndStaysUnobserved`, `TestABurstOfRefusalsIsAReasonOfItsOwnAndItsFiguresHoldForAnyStreetOfItsCell`, `TestWhatIsShedInOneGraceAndSavedInTheNextCountsAgainstTheFirstAlone` and `TestWhatIsShedInALentCellIsNeverUnderstated` hold the floor. They replace tests that asked for exactly 1.

**Open again** for readings that are shed and saved later, since an exact figure is possible. `TestASecondWhoseShedReadingsWereAllSavedLaterIsFullyObserved` in internal/lab/sim gets 0.5, and is expected to fail. It passes without the shedding.
