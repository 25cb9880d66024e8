# The simulation demanded full health of a cluster with two stations left

Fixed. Faulty test.

**How it showed.** Two of twelve seeds of `TestThePromisesHoldWhileGroupsRetire` ended with a station "copying any frames that it is missing" from a dead one. We first blamed a change to the repair of frames, without which both passed. It had only reshuffled them.

**Cause.** One round of faults loses at most two of five or more stations, but this test runs rounds for three minutes. Both seeds lost four of six for good. No station was left to take a group's third seat,
so a survivor that restarted rightly stayed unhealthy: its groups had two copies, and a member that it had not compared with. No node could do better.

**Fix.** The faults, seeds and limits are as they were, and the two survivors must still save readings by themselves. Once they do, the simulated operator starts empty stations until there are three. Full health is then demanded as before.

**Cost.** None.

**Test.** `TestThePromisesHoldWhileGroupsRetire` in internal/lab/sim.
