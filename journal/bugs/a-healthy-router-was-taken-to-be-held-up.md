# `observed` was too low for one second, 10 s after all faults had healed

Open. Misleading output.

**How it showed.** In one seed of about 4,000 of the simulation, a window's `observed` was 0.969 though nothing kept a reading from being saved. No count was wrong.

**Cause.** A group's leader had not heard a healthy station's router for 2.3 s, and so counted what the second lacked of the usual number as lost.
The silence began about when the group's stopped log settled its last seconds. Why the router fell silent is not known.

**Fix.** None was tried. Left to try is to trace that router's messages to the leader, and its reply when it is told who leads.

**Cost.** None.

**Test.** `TestAHealthyRouterIsNotTakenToBeHeldUp` in internal/lab/sim is expected to fail. It replays one seed, so a change that moves the draws can hide the bug.
