# A request that was given up ran later, against a newer query

Fixed.

**How it showed.** An independent test of the operator's tools froze a gateway during `apply`. When it thawed, it deleted the query that `apply` had made at the other. A creation that waited at a cut-off gateway brought a deleted query back. An independent test of the page cancelled an edit that was waiting for a leader, and it was made all the same.

**Cause.** A request named only an id, and the gateway looked up what that meant when it ran. The leader did notice a late creation, but the gateway then took the new revision and asked again. The page did not end the request of a dialog that was closed.

**Fix.** Every change of a query, rule, token, drain, ban or mask is meant for one revision, and the leader refuses it if its subject has changed since. The Go client, the Python package and the page fetch a revision first, and name it in every try. For a request that names none, the gateway takes that of its arrival, and renews it only within a second. `apply`, `restore`, `query rm -l` and the page also name the generation that they have seen. Closing a form ends its request.

**Cost.** One more round trip to the leader for each change. A change may get a 409, or without a revision a 503, if another came in between. A request without a revision that is held up before a gateway reads it cannot be told from a new one.

**Rejected.** A generation on deletions alone, which does nothing for creations, drains or masks. A deadline in the request, which depends on the client's clock. Catching up before the first try, which after a cut of a few seconds would give a revision from after the deletion.

**Test.** `TestARequestThatRunsLateIsMeantForTheRevisionAtWhichItWasMade`, `TestALateRequestLeavesAloneWhatWasMadeSince`, `TestAUsersWriteThatHasWaitedIsNotSentAgainOverALaterChange`, `TestARequestThatNamesAGenerationLeavesANewerQueryAlone`, `TestAnEditThatWasCancelledOrMeantForAnEarlierPlaceChangesNothing`, and python/tests/test_changes.py.
