# A close waited for stations that had been forgotten

Fixed. Saved readings stayed out of every answer, and history and the archive waited for them without end.

**Found by** the review of [the fix for two machines](on-two-machines-one-lost-disk-loses-readings.md), on real processes.

**How it showed.** One of two machines was lost for good, and its stations were forgotten. Three of six groups kept 53 s in doubt, and the status told the operator to start the forgotten stations.

**Cause.** In those groups the survivor was the member that is alone on its machine. Its evidence is whole, so the epoch was not given up as lost. But a close needed a copy on a second of the epoch's stations, and none was left.
An epoch of two members had the same wait once one was forgotten.

**Fix.** A station closes an epoch alone if all the others are forgotten or banned. Their loss is the one bad disk, and the group's new members then copy the frames. Such an epoch is never resumed.

**Tests.** `TestEpochsCloseOnceTheOtherOfTwoMachinesIsForgotten` in internal/coordinator/epochs, and `TestAStationClosesAloneOnlyIfAllOthersAreGivenUp` in internal/model/epoch.
