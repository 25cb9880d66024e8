# After a restart without coordinators, groups whose three stations were all up never served

Partly fixed. Hang.

**How it showed.** A station slept while its groups began successor logs, and woke just before everything was killed. All but the coordinators restarted, and a third of the city's readings were not saved until they did.

**Cause.** Its saved view lacked the new logs. A peer told it so, and it waited for a coordinator, while the other two members waited for it. Once that was mended they still waited: a log of two voters was never rejoined without a current view, since one of them might have forgotten that it was stopped.

**Fix.** A station whose view is missing or out of date borrows one, if two stations send it the same. Of partial views, which differ, it borrows the newer rows of its own groups in the same way. A log of two voters is rejoined once its learner has answered too, because a stop takes two of those three.

In a city with partial views, a station with an empty folder still waits for a coordinator, and so do its groups. No two stations have the view that it needs, and it does not know which rows to ask for. What is left to try is to let it put a view together from the parts on which two of its callers agree.

**Cost.** It grants no leases on a borrowed view.

**Test.** `TestAStationWhoseViewIsMissingOrOutOfDateBorrowsOne` and `TestAStationWhosePartialViewIsOutOfDateBorrowsTheNewerRows` and `TestASuccessorOfTwoVotersGoesOnWithoutCoordinatorsOnceItsThirdMemberIsBack` in internal/lab/sim. `TestAnEmptyStationStartsWithoutCoordinatorsWhereViewsArePartial` there is expected to fail.
