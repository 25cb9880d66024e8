# A change that names no revision can undo a later one

**A limit,** by the proof below. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open** if the request is held up before it reaches the gateway's machine, and its connection is then still open. Lost data: a deleted query comes back, or a new one goes. Fixed for [any wait on that machine](a-short-pause-lets-a-late-request-through.md), and for a sender or proxy that has hung up.

**Found by** the author of [the fix for late requests](a-request-that-was-given-up-ran-later.md).

**How it showed.** A program's plain `DELETE` is held up before a gateway reads it. The program repeats it at another gateway, and makes the query again. The first request then deletes the new query.

**Cause.** Nothing in such a request tells it from a new one.

**Fix.** A request goes by the time at which the kernel got it. The whole machine may be paused too, so a gateway also knows when it has not run for over a second. For a second afterwards, a change without a revision is meant for the revision before that pause. It gets a 503 if its subject has changed since, which a request that really is new can also get.

**Why the rest cannot be fixed.** In one run, a program sends `DELETE`, gives up, sends `DELETE` and `PUT`, and then a proxy or the network delivers the first. In another, it sends `DELETE`, `PUT` and a new `DELETE`. Every node gets the same bytes at the same times. In the second run the query must go, so it goes in the first. Refusing the last request and taking its repeat does not help, since two tries may have been held up. The same holds with `PUT` and `DELETE` swapped.

**Tried.** Refusing a change without `revision` whenever its subject has ever changed. That removes the case, but a plain `PUT` and then a plain `DELETE` fail for good, and an outside check that does only that could no longer be set up.
Refusing only the `PUT` of a deleted id would fail the same check one request later. The manual has always allowed both, and the second run above is exactly such a use. A redirect that adds the revision is not followed by `curl` or Python's `urllib`.

**A second reader's judgement.** The two runs are alike to every node, so no gateway can keep both of the manual's promises: that a plain `PUT` of a deleted id is served, and that a creation never follows a later deletion.
But it is our choice to take changes without a revision, and the second promise is stated without that exception. So this is a bug, and no limit. Only a version of the API that demands a revision can end it.

**Test.** `TestACreationThatAProxyHeldUpDoesNotUndoALaterDeletion`, on processes, is expected to fail. `TestARequestWithoutARevisionThatMayHaveLainThroughAPauseIsMeantForTheTimeBefore`. With a revision, any delay is safe: `TestARequestThatRunsLateIsMeantForTheRevisionAtWhichItWasMade`.

**How it ended.** `revision` stays optional, as in etcd and Kubernetes, so that `curl` and 0.9.0's programs keep working. The guarantee now says what is true: a request that got no reply may take effect at any later time, unless it names a revision. `TestACreationThatAProxyHeldUpDoesNotUndoALaterDeletionIfItNamesARevision` holds that.
Deleting the code that goes by a request's arrival (230 lines) was considered, since no promise needs it now. It stays: a paused gateway is the usual way for a plain request to run late, and deleting it would bring that loss back.
