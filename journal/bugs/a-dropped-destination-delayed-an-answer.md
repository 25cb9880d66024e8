# A slot transfer that the plan dropped at once made an answer a second late

Fixed. Late answers.

**How it showed.** In seed 11663 of `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink`, at 05afffa. With a grace of 3 s and every node well, one window was answered after 4.1 s.

**Cause.** The plan sent two cells to a group in another territory, and took that back 2 s later. The mergers ended their subscriptions to that group at once.
But it had owned the slots for one second, whose frames were not due until 2 s after that. The home's frame then named it, too late for its own frame to be sent, so the mergers waited a second and fetched it.

**Fix.** A merger stays subscribed to a destination that the plan has dropped for the grace and 3 s more. By then a frame has named any transfer that was in force. With this change alone the seed passes at that commit, though its draws move.

**Cost.** A merger gets a group's frames for those few seconds longer.

**Test.** `TestADestinationThatThePlanDropsStaysSubscribedToUntilItsLastSecondsAreSealed` in internal/merger/fetch.
