# `observed` is sometimes too low for a second, some time after a full uplink and a dead member have healed

Open. Misleading output.

**How it showed.** In 3 of 2,000 seeds of `TestThePromisesHoldWhileAMemberIsDeadAndAnotherIsOfferedTwiceItsUplink`, one window's `observed` was 0.84 to 0.94 about 14 s after the healing,
though nothing kept a reading from being saved. No count was wrong. In one more seed, 11663, one window was answered after 4.1 s, long after the healing. That seed passes now only because the draws have moved.

**Cause.** Not traced. 2,000 other seeds passed before leaders began to lower `observed` for routers that are held up, and for feeds that come in bursts.

**Fix.** None was tried. The first step is to learn which of the leader's rules lowers it in seed 10822.

**Cost.** None.

**Test.** `TestAllIsObservedSomeTimeAfterAFullUplinkHasHealed` in internal/lab/sim.
