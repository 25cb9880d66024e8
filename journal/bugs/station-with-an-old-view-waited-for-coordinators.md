# After a restart without coordinators, groups whose three stations were all up never served

Fixed. Hang.

**How it showed.** A station slept while its groups began successor logs, and woke just before everything was killed. All but the coordinators restarted, and a third of the city's readings were not saved until they did.

**Cause.** Its saved view lacked the new logs. A peer told it so, and it waited for a coordinator, while the other two members waited for it. Once that was mended they still waited: a log of two voters was never rejoined without a current view, since one of them might have forgotten that it was stopped.

**Fix.** A station whose view is missing or out of date borrows one, if two stations send it the same. Of partial views, which differ, it borrows the newer rows of its own groups in the same way. A log of two voters is rejoined once its learner has answered too, because a stop takes two of those three.

With partial views, no two stations have the whole view that one with an empty folder needs. So it pieces one together from the rows on which the other two members of a group agree. It starts with its first group, and joins the others as their members call.

**Cost.** It grants no leases on a borrowed view. A group whose other two members have saved different rows of it still needs a coordinator, since either may be lying.

**Test.** `TestAStationWhoseViewIsMissingOrOutOfDateBorrowsOne` and `TestAStationWhosePartialViewIsOutOfDateBorrowsTheNewerRows` and `TestASuccessorOfTwoVotersGoesOnWithoutCoordinatorsOnceItsThirdMemberIsBack` in internal/lab/sim. So is `TestAnEmptyStationStartsWithoutCoordinatorsWhereViewsArePartial`; `TestAnEmptyStationTakesEachOfItsGroupsFromTheOtherTwoMembers` is in internal/platform/node.

**Since.** In [0.8.0](../three-or-five.md) no node starts without a leading coordinator. Saved views, saved tokens and their tests are gone. Such a station waits again, by design. `TestACityThatRestartsBeforeItsCoordinatorsWaitsAndThenRecovers` in internal/lab/sim has the scenario.
