# After an upgrade, a stale note takes a later jam for its own

Fixed. Lost an alert, and gave a wrong end.

**Found by** upgrading a running 0.9.0 whose webhook had been down for 95 s, and whose coordinators had then been killed. One gateway returned a minute after the others.

**How it showed.** A jam of one second was resolved 100 s after its start, and the jam that lay at that time was never posted. When the late gateway came, alerts that had been resolved fired again. One that does so during a hold time swallows the jam that is pending, under an id that the receiver drops as a repeat.

**Cause.** A gateway of 0.9.0 noted each alert that it posted without the coordinators, and the note stayed until the resolution was posted. The owner made any note its query's alert if none fired, however old it was. It also ignored the true end, which lay in another file, if the note's record came first.

**Fix.** A note goes on only if no later window of its query has been judged. Otherwise it is resolved, with the reason that a cause which lasts has another id. So that fresh notes keep their ids, no window is judged in the 5 s in which posts already waited for them. Episodes that have ended are taken before notes, and newer notes before older.

**What stays.** Nothing says which of a late gateway's episodes were delivered, so all are posted, after newer ones. They have their old ids.

**Test.** `TestTheNoteOfAGatewayThatReturnsLateTakesNoLaterJamForItsOwn` and `TestANoteDoesNotOutlastTheEndThatItsGatewayHasKept` in internal/gateway/alert/ruler.

**A review of that fix** found that it dropped such a note for Alertmanager even when no jam of its query fired, so an alert that was never delivered could be lost. It is now dropped only beside one that fires (`TestAlertmanagerHearsOfTheNoteOfALateGatewayIfNoJamOfItsQueryFires`).
