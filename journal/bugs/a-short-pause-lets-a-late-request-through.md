# A change without a revision that lay at a gateway for under a second could undo a later one

Fixed.

**Found by** an independent test of [the fix for longer pauses](a-late-request-without-a-revision.md).

**How it showed.** A gateway was paused for 0.6 s, with a `PUT` unread on a connection that stayed open. Its sender made the query at another gateway and deleted it. The query then came back, 12 times of 12 with pauses from 20 ms up.

**Cause.** A gateway noticed only pauses of over a second, and otherwise took a request to have just arrived. It also let a request write over whatever was committed in the second after that, because its view may trail the user's last change.

**Fix.** No length of time decides any more. The kernel stamps the bytes of a request as they come, and the request may write over only what was committed before.
If the view cannot show that, the gateway asks the leader how old its commits are. A commit whose age in the reply is above the request's age on receipt of that reply came first, however slow either was, and whatever their clocks say.
A hang-up changes the stamp, so a request whose sender has hung up may write over nothing.

**Options.** Noticing shorter pauses leaves shorter ones yet, and refuses new requests on a busy machine. `TCP_INFO` counts in jiffies, which are longer than the time between a program's two calls; it only guards against a wall clock that is set back.

**Cost.** One more call to the leader, which commits nothing, when the view trails. Of two changes of one subject at the same moment, one may get a 503. Of 3,000 that followed each other at once, at either gateway, none did, and they took as long as before.
Systems other than Linux go by when a request is read.

**Test.** `TestAChangeWithoutARevisionGoesByWhenItReachedTheMachine`, on processes; `TestARequestThatLayUnreadArrivedWhenItsBytesDid`; `TestAWriteWithoutARevisionGoesOverAChangeOnlyIfThatCameBeforeItsArrival`.
