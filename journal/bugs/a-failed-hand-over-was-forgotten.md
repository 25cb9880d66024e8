# A leader that failed to hand over waited twice as long to try again

Fixed. Hang.

**Found by** a search for why `TestALeaderThatNoGatewayReachesLetsAnotherLead` had failed once, on a stalled machine. That run's output was not kept.

**How it showed.** With every second sync delayed by 0.9 s, a leader that no call reached tried to [hand over](unreachable-leader.md) after 13 s, and failed. It was elected again, and began to count 20 s. A call gives up after 20 s in all.

**Cause.** etcd refuses writes during a try, which ends the term. That the hand-over was due was forgotten with the term. A new term also lost the seconds counted so far, since it begins without reports of the cut.

**Fix.** Both outlast the term. A hand-over stays due until another has led, or the cut has ended.

**What is left.** The wait takes 12 to 13 s of a call's 20 s. A disk whose syncs take longer than the election timeout, 0.5 s in that test, can use up the rest in elections, and the call then gets a 503. With those delays the test failed in 4 of 24 runs before the fix, and in 7 of 60 after it. The four of those that were logged had slow or repeated elections, and none a forgotten hand-over. Pausing the whole test for about a second in five failed none of 23 runs.

**Rejected.** A shorter wait. One call that is turned away counts for 8 s, and would then move the leadership.

**Test.** `TestALeaderThatIsElectedAgainGoesOnWithItsHandOver` in internal/coordinator.
