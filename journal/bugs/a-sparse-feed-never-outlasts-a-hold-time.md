# A jam in a sparse feed never outlasts a hold time

**Open.**

**Found by** an independent test of [the fix for one car's stop](one-stop-passes-for-a-jam.md), which caused it.

**How it shows.** A bus stands for good, and reports every two minutes. With a window of one minute, a rule with a hold of 30 s goes from `pending` to `no_traffic` and back, and never fires. It used to fire on the first report.

**Cause.** The hold time needs a second reading, and the empty windows between the two start it again.

**Options.** A hold that outlasts empty windows would fire on any two stops, hours apart. Firing on one report is the bug that was mended, and that needs only plain traffic. A window as long as the feed's interval avoids both.

**Test.** `TestABusThatReportsLessOftenThanTheWindowOutlastsAHoldTime` in internal/gateway/alert.
