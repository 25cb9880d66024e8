# One car's stop passes for a jam

Fixed in 0.10.0, as [the end](#the-end) says. What comes before that is the state of 0.9.0.

**Found by** an independent test of the page.

**How it showed.** On a very short street, one car that stood for 11 s fired a rule with a hold of 30 s, and led the ranking. The alert then lasted until the next vehicle passed.

**Cause.** The hold time counted windows, and a window of a minute keeps those readings for a minute. An answer did not say when its readings were taken.

**Fix.** Mergers tell gateways when a window's readings begin and end, and the mean of the newest. A jam's hold time runs only as far as the newest reading, and in thin traffic that must be slow too.
A silence that is over twice as long as any before it does not count: a car that reported every second has then gone. That rules out two stops in one window.

**Tried, and undone.** A slow window got no rank if one vehicle's short stop could explain it. An independent test showed that this hid real jams: eight buses that stood for good and reported once a minute had no rank, while their alert fired.
It also broke the promise that standstills rank first. One stop is the last of them, but still comes before every street that moves.

**Why the ranking stays.** The manual promises that a window with a `standing` of 0.9 is the worst jam, on the page too, and that standstills rank first. One car's stop has a `standing` of 1, and a queue that crawls has less.
So any order that puts the queue first breaks that promise, whatever the nodes know of vehicles. The only way round is to withhold the answer, by a `min_count` on streets, and that hides a bus that stands for good.

A second reader agrees that the promised order forbids another ranking. That order is our own choice, though, so this proves no fix impossible. The bug stays open.

**Tried: a note.** [A patch](../../experiments/brief-standstills.patch) calls a standstill brief if its readings span under a quarter of the window, and one vehicle could have sent them.
That marks the car's stop. But it also marks one bus, or eight within 10 s, that stand for good and report once a minute, so it would tell people to pass over real jams. The order is the same as before. It was not shown in the API.

**What three stops need.** Mergers know no vehicles, so three stops of 5 s, 40 s apart, look like five buses that stand and report every 40 s. Only stations could tell them apart. Never counting such a silence would delay that jam's alert eightfold, and enough stops would still add up.

**Cost.** Four to six bytes in each answer that is kept, on 14 for a street's. A jam fires with the first report after its hold time, so later by up to the feed's interval, or by two if its reports come in bursts.
A feed that reports less often than the window is long [can be missed](a-sparse-feed-never-outlasts-a-hold-time.md).

## The end

The promise that standstills rank first is withdrawn. [One stop is set aside](../thin-evidence.md) before any claim, and the ranking is by delay. A rule states `report_s`, and no longer works out a rhythm.

**What no merger can do.** Three cars that each stop for 5 s, 40 s apart, give the same frames as five standing buses that report every 40 s. So a rule without `report_s` must err on one side, and takes the side of firing, once such stops have gone on for over 90 s.
Likewise a car that reports ten times a second gives the frames of ten that report once, and a parked car those of one in gridlock. The manual says all three.

**What stayed open at first.** That is no proof about every node: a station gets each reading with its vehicle's id, and drops the id itself. An independent test drove one car through a street of 400 m with default settings.
At ten reports a second, a stop of 40 s was a red jam, and ranked above a real queue. At two a second, a stop of 70 s was a jam too, and fired a rule 220 s after the car had left. One parked car that reported every 5 s made a jam and an alert of a street on which all others passed at the limit.
Only a lone car that is parked is the same to a station as one in gridlock.

| option | why it was not built |
|---|---|
| Stations mark each further reading of a vehicle in one second | The cure for fast reports. It needs a bit in every frame and a count in every pane, bin and archive file. |
| Set aside ten readings a second | It costs [most small jams](../thin-evidence.md#left-as-it-is). |
| Keep one reading of a vehicle in each second | An acknowledged reading must count. |

**The cure** was none of those. Stations now keep four bits of a hash of the id, and a jam must hold without any one such [cohort](../cohorts.md).
A lone parked car still counts as a standstill: its reports, ids and all, are those of the one reporting car in a gridlock. The page and `gridline worst` say so beside a jam.

**Test.** `TestOneStopOfACarThatReportsTenTimesASecondIsNoJam`, `TestOneParkedCarAmongOthersThatPassIsNoJam`, `TestOneVehicleMakesNoStandstillHoweverItsReadingsArrive`, `TestOneVehicleRaisesNoAlertAndKeepsNoneFiring`, `TestOneShortStopDoesNotRankBeforeAQueue`, `TestOneStopAmongPassingCarsIsNoJamAndNoDelay`, `TestOneStopRaisesNoAlertWhateverTheRule`, `TestThreeShortStopsDoNotOutlastAHoldTime`, `TestASilenceCountsTowardsAHoldTimeOnlyWithinTheStatedInterval`, `TestTheCommandsClaimAQueueButNothingFromOneStop`.
