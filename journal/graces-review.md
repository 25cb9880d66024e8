# A review of the later graces

An independent review read the [stations' part in the later graces](delayed-readings.md), the changes to the pair since Raft went, the [upgrade](upgrading-from-raft.md) and the senders' [backlogs](backlogs.md).
It looked for wrong answers, losses, hangs and growth inside the [fault model](../docs/guarantees.md#the-fault-model).

## Found

| finding | cause | now | test |
|---|---|---|---|
| In a city of over 96 stations, no running station heard of an added grace. Answers stayed `incomplete`, and a restarted member made another later frame than its peers: no readings in a cell that had 4. | Partial views got the cluster's row once, since nothing in it had concerned stations before. The archive's progress is in that row too. | It goes with each update in which it has changed, without the city file. | `TestStationsWithPartialViewsHearOfAddedGracesAlsoAfterARestart`, `TestAddedGracesReachStationsWithPartialViews` |
| Saved readings never got their frame if all clocks leapt past the retention and came back, or the cluster was stopped for that long. | Later frames were given up by the clock, and first frames by their store's age. | Both go by the age. After such a stop only the archive counts them. | [expiry_test.go](../internal/station/expiry_test.go) |
| Vehicles' ids stayed for ever on a drained station. | Nothing expired unless further seconds were sealed. | Arrivals do. | the same |
| They stayed for the retention on a guest, in a cluster older than that. | It waited to hear of frames that had long expired. | Mended. | the same |
| A group that is down when a grace is added calls readings `late` within it. | A second has the graces of its epoch, or of the one before. | The second is stated [once every group has the grace](adding-graces.md). | [raise_test.go](../internal/station/raise_test.go) |
| One group that is down could stop a Kafka source's whole backlog. | A poll counted as unsettled until its last reading was. | Only that group's readings count. Once those fill the limit, the backlog still waits. | `TestOnlyTheReadingsOfAGroupThatIsDownCountAsUnsettled` |

Reading missed the first, which is in code that had not changed. It showed when the simulation had partial views and added graces together. Each had been tested only without the other.

## Run

| simulation, with later graces | seeds | result |
|---|--:|---|
| Faults of up to two minutes in one group, before the fixes and after | 300 and 200 | one false alarm |
| Eight of the directed cases, before | 150 | passed |
| Loans, spare stations and long faults, half with partial views, before and after | 150 and 200 | five failed, and then none |
| Three graces added during faults, after | 200 | passed |
| Partial views with the archive, history or loans, after | 200 | 11 false alarms, and none once the checks allowed for their cause |

The simulation learns of a grace from what mergers and gateways are sent. In the first false alarm they were all cut off, so it took a repeat's acknowledgement for a lookup.
The others changed a query that waits for a grace. Its successor takes over the windows that still wait, which the checks do not expect.

On real processes, folders of 0.7.0 with nine stations were upgraded: with three groups replaced by an operator, with their disks emptied or kept, and after three disks had been put back from copies.
No second had a wrong count. Those that only the lost logs had were `incomplete`. A backup of 0.7.0 restored its queries and rules unchanged.
No run made the old program void a span. A row with such spans, encoded by its code, gave the right masks.

The upgrade's test had been changed to allow `expired` at an age of 40.x s, with a horizon of 40 s. That is right, and 0.7.0 has the same rule. But it took the age only after a second's last resend,
which could hide a status that came too soon. It now takes it at each reply.

## Suspected wrongly

- *The writer's arrivals could differ from those that a backup decodes.* The codec keeps headers and rows exactly.
- *The last seconds of a pair that returns drained, after the horizon, would not be handed off.* No test showed that. Repair was given more margin anyway.
- *A router could give a borrower the home's word on a guess.* The home's reply replaces the guess first.
- *An epoch that opens in the past, for a long grace, could share seconds with the last.* Each bound that keeps them apart still applies.
- *A jump to a partition's end could lose an open transaction.* The span that is left begins at its first message, and is read to its marker.
