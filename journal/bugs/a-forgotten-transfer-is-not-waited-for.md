# A new log claimed slots that a destination still had, if the coordinators had lost the transfer

Fixed. Wrong answer.

**How it showed.** By reading, in an independent review, and then in tests. The coordinators' store is put back to before a home's first transfer to some group, and the home then needs a new log. That log does not wait for the destination. If the destination has not heard of this, it saves readings in slots that the home's frames claim, and complete answers lack them.

**Cause.** A new log asks only the destinations in its row, and a destination kept its slots until it was told otherwise. A lost row comes back from any node that has it, with a coordinator's signature under TLS. But the destination may be cut off with all such nodes.

**Fix.** No node on the home's side can mend that. Each has the same disk, and gets the same messages, as in a run in which there never was a transfer and those beyond the cut are dead. To have the witnesses record the row first would not help, since theirs are among the old copies. So the destination must stop by itself.

It now has its slots on a lease, which is in its log and counts the seconds of readings. It owns nothing beyond the lease's last second. A new log starts four seconds in the future anyway, and the lease fits in those:

- The home grants three seconds beyond the time of its last seal or seal intent.
- The destination may go on for 25 s beyond that grant, but only for 4 s after a coordinator's lease, and while its view lists it. Coordinators that forget it are in a later term, and start no log within the last term's leases.

A destination that is in the row [is still waited for](a-new-log-gave-up-on-a-destination.md), without a limit.

Two other ways failed. A lease of 7 s from the home alone made every new log wait, and `TestThePromisesHoldWhileAMemberIsDead` missed the 15 s. And a first version of this one gave the slots back from the lease's end, for the home to declare the seconds since then empty. By reading, that was wrong for a destination on old disks: the home's frames would not become void with the destination's. So the destination makes those frames itself, once its lease is renewed or the home's epoch ends.

At first that rule went by the destination's clocks. If they were ahead of the new log's, it went on for that much longer. So the coordinator now names the second in its lease, for each home:
the earlier of the cluster's time and that of the home's members, which are what a new log starts from. The destination's own clocks can only shorten the lease.
A new log whose clocks have stepped back since then [begins too early in any case](a-new-log-began-by-clocks-that-were-behind.md).

The second rule also relied on there being one leading coordinator. If [two lead at once](deposed-leader-confirms.md), the destination may be with the one that remembers it.
The home's grants alone would close that. But a destination then stops whenever its home is without a leader for two seconds, and `TestAReadingThatADestinationSavedWhileASuccessorWaitedIsFoundThere` failed.
But the later of two leaders is forced, or has had replies from most stations, unless it has three processes of its own. And the earlier usually lacks a coordinator. So:

- A leader that lacks one names no second, and a destination then has the home's grants alone. The same holds if it has not heard most stations in the last 2.5 s.
- A forced leader gives no leases. It starts every new log 25 s later, after any lease that the last grant allows. When it stops being forced, it waits like a new leader.

At first successors did not wait, and a leader named seconds however few stations it heard. An independent review added both. The witnesses do not stop a leader that has all three coordinators, since its leases do not wait for them.

The 25 s then added up: a log that was stopped before its first second got a successor 28 s after that second, and so 52 s ahead in the simulation. For a successor they now count only from a time that clocks or seals show. By the code they still add up if such a log is lost or given up.

What is left is such a leader that goes on hearing most stations, beside a later one that is not forced. Either most witnesses have replied to that one, or it has three processes of its own, which need neither them nor an order.
That takes second processes of two or three coordinators, or replacements, while all three originals run.

One more attempt failed. The leader of three had the witnesses confirm its set every second, and named no second unless they had within 2.5 s. It was tried with real etcd members:

- Beside copies of all three that reach no witness, it still named seconds, since the witnesses know of no other leader.
- Once they had promised generation 1000 to others, it stopped. But its three members then began generation 1004, which the witnesses recorded. That would depose the side that has the newer writes, without a change by any user on the old side.

What is left to try is to ask without acting on a refusal, and also to start every new log 25 s later until the witnesses have recorded the term. That has not been built.
It would cost a message to each station, and its reply, every second. And successors would miss the promised 15 s under any new leader that lacks most stations.

**Cost.** A destination saves nothing in a home's slots from 2 to 4 s after it has lost both the home and the coordinators, or about 25 s after it has lost the home. Its new leader needs the home's word first. Before, it went on, although answers lacked those slots until the home was back. The seconds between are marked as unobserved.
A new log starts no sooner than 7 to 8 s after a coordinator's term began, which can delay it by up to 3.5 s.
For each home, a destination logs about one small entry a second, and sends a request about every 5 s, or in each round while it lacks the coordinators. There is a new kind of entry, and offers, acks and snapshots have a new field. Slots that were adopted before the upgrade have no limit until their group's first leader has logged a lease.
A destination has only the home's grants while a coordinator is down or out of sync, or half of the stations are silent, which includes dead and drained ones until you `forget` them. It then stops 2 to 3 s after it has lost the home.
In the simulation, with a coordinator down and an overloaded home's station paused for 5 s, one run of 128 had an answer after 3.3 s. Without that rule none took over 2 s.
After `resume-coordinators`, and until most stations reply, every new log starts 25 s later. A successor then misses the promised 15 s: it took 34 to 39 s in the simulation.
A destination also has only those grants while the leading coordinator has heard under two of the home's members in its term, or their clocks are seconds behind. A coordinator's lease has a new field.
With TLS the signed destinations add about 550 bytes to the row of each group that has ever transferred slots.

**Test.** `TestADestinationThatAllOtherNodesHaveForgottenSavesNothingInANewLogsSeconds` and `TestAForgottenDestinationGainsNothingByClocksThatAreAhead` in internal/lab/sim.
`TestANewLogClaimsNoSlotsThatACutOffDestinationHasByAForgottenTransfer`, `TestAForgottenDestinationSavesNothingInANewLogsSeconds` and `TestADestinationGoesOnSavingWithEitherItsHomeOrTheCoordinators` in internal/station, with
`TestADestinationStopsWithoutItsHomeWhateverItsCoordinatorsSay` and `TestEverySlotIsInOneFrameAfterANewLogHasBegunWithoutACutOffDestination`.
`TestTheFramesOfSecondsBeyondALeaseAreTheDestinations` and the two random tests `...WheneverLeasesRunOut` in internal/station/ledger.
`TestANewLeaderStartsNoLogWithinTheLastOnesLeasesOnTransferredSlots` and `TestOneStationGivesBackTheDestinationsOfAnyGroupIfTheyAreSigned` in internal/coordinator.
`TestALeaseOnTransferredSlotsNamesTheEarlierOfTheHomesTimeAndTheClusters` there, and `TestAForgottenDestinationWhoseClocksAreAheadSavesNothingInANewLogsSeconds` in internal/station.
For two leaders, `TestALeaderThatLacksACoordinatorGivesNoLeaseOnTransferredSlots`, `TestAForcedLeaderReplacesNoLostLogWithinAnothersLeasesOnTransferredSlots` and `TestALeaderThatWasForcedStartsNoLogWithinAnothersLastLeasesOnTransferredSlots` in internal/coordinator,
with `TestAForcedLeaderStartsNoSuccessorWithinAnothersLeasesOnTransferredSlots`, `TestAForcedLeadersDelaysDoNotAddUp` and `TestALeaderThatIsCutOffFromMostStationsGivesNoLeaseOnTransferredSlots`.
Also `TestATermSaysWhetherItLacksACoordinator`, `TestAForgottenDestinationSavesNothingInANewLogsSecondsBesideALeaderOfTwo`, `TestALogThatIsLostUnderAForcedLeaderIsReplaced` and `TestASuccessorUnderAForcedLeaderIsOnlyLate`.
These check the coordinators' rules and the destination's apart. None runs two leaders and a forgotten destination together.
`TestAForgottenDestinationSavesNothingInANewLogsSecondsWhileTwoCoordinatorsLead` in internal/station was expected to fail. It is given the new log's start, so no change to the coordinators can make it pass.
`TestOneOfTwoLeadersTakesCareWhenCopiesOfAllMembersLeadBeyondACut` in internal/coordinator/etcd was the coordinators' half, with two real leaders.

**Since.** In [0.8.0](../three-or-five.md) the store forgets a transfer only with two bad disks, and no leader is forced. The rules for a leader that is forced, lacks a coordinator or hears few stations went, with their tests. What is left takes old copies of most coordinators, started beside their originals.

**Closed** by [pairs](../../docs/replication.md). A loan is of named seconds within the home's mark. `TestASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower` shows that. [What became of the earlier tests](../ported-tests.md).
