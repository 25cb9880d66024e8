# Draining all of a group's stations made answers late or incomplete

Fixed. Late answers.

**How it showed.** With no fault, answers took 2 to 4 s in a third of the simulated runs.

**Cause.** Mergers subscribed only to the members in the view. A leader that is taken off that list goes on leading for some seconds, and delivered to nobody meanwhile.

**Fix.** Mergers also subscribe to the members that are leaving.

**Cost.** A few more subscriptions during a move.

**Test.** `TestAFormerMemberStaysSubscribedToUntilItHasLeftTheLog` in internal/merger/fetch.
