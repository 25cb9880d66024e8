# A grantor that was put back from an old copy renewed the lease of a replaced log

Fixed. Wrong answer.

**How it showed.** In the simulation two members were cut off, and their group was replaced. A grantor was then put back from an older copy, and started beyond the cut. The old log saved readings again, and answers were `ok` without them.
After a first repair, which discounted one such grant, two copies did the same.

**Cause.** The copies had forgotten that they refused, and the stations that they could ask knew no better. Their grants made up the half.

**Fix.** A grant says whether its grantor has started without coordinators. Such grants make up the half only if every grantor grants, so one that remembers is enough to stop the log.
A leader that has itself started without coordinators may do without one grantor, since a city that restarts must go on with a station dead.
Among four grantors or fewer a member's grant always counts, since the members with which it must compare logs include one that refuses.

What is left needs old copies of all the grantors that refused, or of all but one if the replaced members restart too. Every process and disk beyond the cut is then as in a city that has restarted
without its coordinators and one station, and the other side is as if those stations had died. Each must go on in its own case, so no rule can stop one. Once the cut heals, the seconds that both logs have used are `incomplete`.

**Cost.** While no coordinator leads, a group stops saving if over half of its grantors have restarted or are dead, and one is dead; or two, if its leader has restarted too. A grantor counts as dead until it is forgotten, and also while it runs on a borrowed view. A grant has one more field.

**Test.** `TestNoAnswerLacksReadingsWhenAGrantorIsPutBackBeyondACut` and `...WhenTwoGrantorsArePutBackBeyondACut` in internal/lab/sim; `TestGrantorsThatMayBeOldCopiesGiveALeaseOnlyIfNoneIsLeftThatMayRefuse` in internal/platform/node.
`TestNoAnswerLacksReadingsWhenAllButOneOfTheRefusingGrantorsArePutBack` in internal/lab/sim was expected to fail.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. A grantor on an old copy grants nothing until the coordinators have told it of the new log.
