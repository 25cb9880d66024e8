# A machine that returned was healthy before it had its seats again

Found twice, by independent tests of the operator's tools and of clients' records. Three machines were reinstalled in turn, each after every node had said 200. The second took 21 s of saved readings with it.

**Cause.** After `--replace-after`, the first machine's seats had gone to the other two. A station without seats has nothing to copy, so it was healthy at once, while groups had two members on the machine that was stopped next.
After an absence of only 10 s the same held for the guests that stood in for it, until their epochs had been handed over.

**Fix.** Only the coordinator knows the machines. Its grant now says how many groups wait for a station in order to be on different machines, and the station is unhealthy until that is 0. From there on its copy of the frames keeps it so.
A first fix waited only until the station had its seat. That still lost 2 s on real processes, since the old epoch runs on until the hand-over ends.
Only a group's usual members are awaited, or [one other station](nobody-waited-for-a-drained-stations-seats.md). Otherwise one group that cannot move would make every other machine of the city unhealthy.

An independent test of the fix found that a new third machine was healthy for its first 0.8 s, until the next tick. Its first grant now has the count (`TestANewMachineIsAwaitedFromItsFirstGrant`).

**Cost.** In a cluster of three machines, such a station is unhealthy for about 15 s more, and for five minutes if it flaps. It takes readings meanwhile.

Tests: `TestAMachineThatReturnsIsAwaitedUntilItHasItsSeatsAgain` and `TestAMachineThatReturnsIsAwaitedUntilItsGuestsHaveLeft` in internal/coordinator/epochs, and `TestAStationIsUnhealthyWhileGroupsWaitForItsMachine` in internal/station.
