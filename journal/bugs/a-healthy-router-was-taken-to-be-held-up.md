# `observed` was too low for one second, 10 s after all faults had healed

Fixed. Misleading output.

The estimate that this is about has since been [replaced by measurements](../observed.md#measure-and-do-not-estimate), and so have its tests.

**How it showed.** In one seed of about 4,000 of the simulation, a window's `observed` was 0.969 though nothing kept a reading from being saved. No count was wrong.

**Cause.** A leader prompts a silent router by telling it who leads. The leader of a group's stopped log did so too.
The router believed it, and sent its empty messages there. The successor's leader heard nothing for 2.3 s, and counted what a second lacked of the usual number as lost.

**Fix.** The leader of a stopped log prompts nobody.

**Cost.** None.

**Test.** `TestTheLeaderOfAPredecessorTellsNoRouterThatItLeads` in internal/station forces the case. `TestAHealthyRouterIsNotTakenToBeHeldUp` in internal/lab/sim replays the seed, whose draws have since moved.
