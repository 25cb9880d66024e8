# A jam in a sparse feed never outlasts a hold time

Fixed in 0.10.0, as [the end](#the-end) says. What comes before it is the state of 0.9.0.

**Found by** an independent test of [the fix for one car's stop](one-stop-passes-for-a-jam.md), which caused it.

**How it showed.** A bus stands for good, and reports every two minutes. With a window of one minute, a rule with a hold of 30 s goes from `pending` to `no_traffic` and back, and never fires. It used to fire on the first report.

**Cause.** The hold time needs a second reading, and the empty windows between the two start it again.

**Fix.** A rule remembers breaches that had only sparse readings and ended in empty windows. The third in a row needs no second reading: it fires once its windows have been breaches for the hold time.
Any moving traffic, or five minutes of empty windows, starts the count again. The command's hold for slow traffic is now 50 s by default, since 60 s is as long as the default window.

**What is left.**

- Several buses that report within seconds of each other look like one car's stop, and mergers know no vehicles. Counting those would fire on three ordinary stops.
- Reports with over five minutes of empty windows between them. Some bound is needed, or any three stops in a night would fire.
- A hold that is as long as the window. The manual promises that an alert fires only after a breach has lasted for its hold time, and these windows are empty before then.

A window as long as the feed's interval avoids all three.

**Tried.** A feed has a fixed period, and chance stops have none. [A patch](../../experiments/bursts-in-a-period.patch) counts three bursts as sightings if they are evenly spaced, to a second.
The buses then fired, but so did a stop of 5 s every 90 s, as at a traffic light, which `TestASilenceCountsTowardsAHoldTimeOnlyInTheRhythmOfItsFeed` forbids. To tell those apart takes a count of vehicles, which only stations could give. That was not built.

**Rejected.** Firing on one report, which is the bug that was mended. Adding up the breaches' times, which breaks that promise.

## The end

A rule states `report_s`, and is refused if its query's window is shorter. Buses then fire at their second report, alone or together, every 120 or 400 s, and with a hold as long as the window.
A rule without it takes the window, and fires at the third report of vehicles that report at least every two windows. Nothing in the frames tells a longer silence from an empty road ([why](one-stop-passes-for-a-jam.md#the-end)).

**Test.** `TestBusesFireAtTheirSecondReportIfTheRuleStatesTheirInterval`, `TestBusesThatSeldomReportAndWithinSecondsOfEachOtherOutlastAHoldTime`, `TestABusThatReportsLessOftenThanTheWindowOutlastsAHoldTime` and `TestStopsThatAreFarApartAreNoSightingsOfOneJam`.
