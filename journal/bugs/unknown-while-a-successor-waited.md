# Readings of the seconds in which a successor waited for its destinations stayed `unknown` on every resend

Fixed. Hang.

**How it showed.** In an independent review's fault run, 62,160 readings of six seconds stayed `unknown` through 45 s of a healthy cluster, and then expired, although those seconds had been answered. No count was wrong.

**Cause.** A successor owns the group's cells only from the handover, and until then the log before it makes their frames. But a lookup went to the log in whose span the second fell, which did not own the cell and could not say `late`.

**Fix.** A batch of the group's own cells goes to the oldest log whose handover is later than its second. That log says `late` only of slots that it owned when it sealed the second, and sends the router to the destination for those that it had transferred. A batch with slots of another group's cells stays with the successor, which may have saved those. A disputed second is not looked up in this way.

**Cost.** If a batch has both kinds, the readings of the group's own cells are settled one resend later.

**Test.** `TestAReadingOfASecondInWhichASuccessorWaitedIsLate`, `TestAReadingOfADisputedSecondInWhichASuccessorWaitedIsNotLate`, `TestAReadingThatADestinationSavedWhileASuccessorWaitedIsFoundThere` and `TestReadingsThatWereSavedWhileASuccessorWaitedAreNotLate` in internal/station.
