# A query for one direction misses a queue of vehicles that send straight to a station

Wrong answer. Fixed.

**Found by** a reading of the documents, which give it as a limit.

**How it showed.** Many receivers give no heading while they stand. Those readings are in no query for a direction, so a road at a standstill can look `empty`. A vehicle that has always given 0 is taken to face north.

**Cause.** A station saves each reading as it is sent. Only the connectors and the import follow vehicles.

**Tried.** [A patch](../../experiments/headings-at-stations.patch) had each station complete headings as the connectors do. The exact checker then failed at least 5 of 20 seeds: queries for a direction counted readings that were sent without one.
Any station that changes a heading, however it learns it, breaks the promise that filters are exact over what was sent.

[A second](../../experiments/headless-lower-observed.patch) had mergers lower a directed query's `observed` by the share of each cell's readings that stand and have no heading, as an import does.
6 of 20 seeds failed, on the promise that `observed` is exactly 1 in normal running. It cannot be had in every form either: a station that sends panes sends no readings to count, so two mergers would differ on one window.
And it goes by cell, so cars that are parked nearby would lower it too, and below 0.9 a street has no rank and its jam never resolves.

**Rejected.** A station could remember each vehicle's last heading. But a restart, or the vehicle's change of station, would lose that, so a fault would change what is saved. Filters would no longer be exact over what senders sent, and an id would be used for more than counting a resend once. The group's writer could derive it from the log, which survives faults, but that ends at the group's border, and ids leave it after the resend horizon.

**What no fix can do.** A vehicle drives in one group's cells, and then stands just across the border, and sends that to another station. The first group is cut off.
In one run it came eastwards, and in the other northwards. The second group has the same bytes in both, so any heading that it saves is wrong in one, and an acknowledged reading cannot be changed.
To wait would make a healthy group refuse readings for another's fault, and it cannot even know which vehicles the other has seen.
That leaves the plain case open, in which one group has both readings. Nor does it rule out a new field that counts the readings which were left out.

**Fix.** That field. Every pane [counts the readings that its filter could not judge](../doubt.md), and an answer of which they are over a tenth is in doubt, so it gives no verdict. Stations still save each reading as it was sent.

A 0 is no different. A vehicle that has stood with 0 since its feed began sends the same bytes as one that faces north, which an exact filter must count.
That is a limit. One that [drives with 0](a-constant-zero-passes-for-north.md) can be told apart.

**Test.** `TestAQueueThatStatesNoHeadingOrClassIsCountedAndPutsItsAnswersInDoubt` in cmd/gridline. It replaces a test that asked a station to carry a heading over, which the exact checker forbids.
`TestAStationSavesEachHeadingAsItWasSent` in internal/station/ingest, and `TestAVehicleThatHasOnlyEverStoodWithZeroFacesNorthUntilItSaysOtherwise` in internal/model/track, show what holds.
