# An outage in an epoch's first second marked no earlier ones

Fixed before a release. Wrong answer. It was left by [a fix](an-outage-left-a-late-feeds-seconds-unmarked.md), and 0.10.0 marks none at any time.

**Found by** an independent test of that fix.

**How it showed.** A feed was 20 s late. Its writer was drained, and about 4 s later everything lost power for 12 s. The seconds whose readings were lost were `empty`, `final` and fully observed, in every kind of answer. A power cut a second earlier, or some seconds later, marked them.

**Cause.** A writer logs the lag in a second before it attends the one before. At a hand-over those two seconds have different writers, and the new one logged the lag only once its first second was over.

**Fix.** It does so as soon as it starts, which is some seconds before its first.

**Cost.** None. A writer that was no member before still [knows no lag](../lag-of-an-outage.md#what-is-left) until a late reading has come.

**Test.** Three more faults in `TestNoAnswerCallsTheSecondsThatALateFeedHasLostAnEmptyRoad`. The one in an epoch's first second fails without the fix.
