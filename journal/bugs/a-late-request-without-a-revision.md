# A change that names no revision can undo a later one

**A limit,** if the request is held up before it reaches the gateway's machine. Fixed for a gateway that was paused, unless [for under a second](a-short-pause-lets-a-late-request-through.md).

**Found by** the author of [the fix for late requests](a-request-that-was-given-up-ran-later.md).

**How it showed.** A program's plain `DELETE` is held up before a gateway reads it. The program repeats it at another gateway, and makes the query again. The first request then deletes the new query. The same holds for a change that is undone within a second of its arrival.

**Cause.** Nothing in such a request tells it from a new one.

**Fix.** A gateway knows when it has not run for over a second. For a second afterwards, a change without a revision is meant for the revision before that pause. It gets a 503 if its subject has changed since, which a request that really is new can also get.

**Why the rest cannot be fixed.** In one run, a program sends `DELETE`, gives up, sends `DELETE` and `PUT`, and then a proxy or the network delivers the first. In another, it sends `DELETE`, `PUT` and a new `DELETE`. Every node gets the same bytes at the same times. In the second run the query must go, so it goes in the first. Refusing the last request and taking its repeat does not help, since two tries may have been held up. The same holds with `PUT` and `DELETE` swapped.

**Rejected.** Refusing every change without `revision`, which would break all programs that use HTTP directly. Leaving out the second's grace: a gateway's view trails the leader's, so a program's second change of a query would often be refused.

**Test.** `TestARequestWithoutARevisionThatMayHaveLainThroughAPauseIsMeantForTheTimeBefore`. With a revision, any delay is safe: `TestARequestThatRunsLateIsMeantForTheRevisionAtWhichItWasMade`.
