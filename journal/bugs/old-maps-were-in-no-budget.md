# A network's old maps were in no budget

Fixed in 0.11.0. A few edits of a map suspended its query for minutes, and some thirty killed both mergers, again at each start.

**Found by** independent tests of road networks and of the guards, on real processes.

**How it showed.** After three corrected limits, 45 of the next 90 windows were gaps for lack of memory. With a `late_s` of an hour, each put added 21 MB to each merger, none was refused, and both died at the 38th.

**Cause.** A replaced map stays for `late_s` and a bin, for the late readings of its bins. It went on matching every reading and keeping a whole window. A query was charged once, for the map that it began with, and the coordinators allowed for one more map, by an estimate.

**Fix.** `Network.InUse` says which maps a query's windows and bins have, and leaves out one on which none begins. Mergers, gateways and coordinators all go by it.
A series keeps only the readings of its own windows and bins, and matches no later ones. The first query that needs a map is charged for it before it is loaded.
Mergers report what each query on a network takes, and the coordinators add every map and every overlapping window to that.

The same mistake was in three more places, found by reading. A gateway freed no map while any subscriber had not read a deleted query. Mending from the archive loaded all maps of its span at once, and now loads those of one bin.
And a network forgot its 65th-last version by the retention, although history might still hold that time's frames for bins that it lacked.

| option | |
|---|---|
| Judge a put by the mergers' last report alone | Lags by a heartbeat, and by a whole window for the readings. Edits in quick succession all pass. |
| Set the maps aside from all queries' room | The budget would then suspend whichever query is dearest, and not the one that was edited. |
| Share one index between maps that differ in names | The index has the limits, which are what offices edit. |
| **Work out the whole need from the view, less what the merger reports** | Chosen. It does not matter what the merger had heard of. |

**Cost.** An edit that does not fit beside the maps before it is refused with 429, until those have had their late readings. Heartbeats have up to 64 more entries.

**Tests.** `TestAReplacedMapKeepsOnlyTheLateReadingsOfItsOwnBins`, `TestAQueryIsChargedForEveryMapThatItNeeds` and `TestAMapThatIsPutBackCountsEveryReadingAgain` in internal/merger, and `TestAnEditIsRefusedWhileTheMergersHaveNoRoomBesideTheMapsBeforeIt` in internal/coordinator.
For the three others: `TestAGatewayFreesAReplacedMapThoughASubscriberHasNotReadADeletedQuery`, `TestAFillerHoldsOnlyTheMapsOfTheBinThatItIsMaking` and `TestANetworkForgetsNoMapWhileHistoryHoldsTheFramesOfItsBins`. `TestAHundredEditsUnderFaultsCostNoRowAndNoBin` draws edits, restarts and cuts.
