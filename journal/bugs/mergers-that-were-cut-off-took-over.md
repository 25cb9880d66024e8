# Mergers that could not answer took over from those that could

**Fixed.** Other broken promise.

**How it showed.** An independent test of the core drained a pair onto two mergers with no route to one group. The old pair was called drained, the new one said 200, and every window of the city was `incomplete`. By reading, it also found that a third layout always took the place of the second.

**Cause.** Seconds that were given up counted as rebuilt, whether or not their group was running. And the oldest layout was taken for the one that answers, even if its mergers were dead.

**Fix.** A merger is not healthy before its first frame from each home whose epoch runs. A new layout has not caught up while a merger of it has had none from such a home for 5 s. Of two layouts, the one whose live mergers have more homes stays beside a third.

**Test.** `TestAMergerIsNotReadyUntilItHearsEachRunningGroup` in internal/merger; `TestMergersThatDoNotHearARunningGroupDoNotTakeOver` and `TestAThirdLayoutTakesThePlaceOfOneWhoseMergersAreDead` in internal/coordinator.

**Cost.** A drain of mergers waits for the cut to end, even if the old ones are cut off too.
