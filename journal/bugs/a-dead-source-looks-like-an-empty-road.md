# A dead source looks like an empty road

**Open.** No count is wrong, and it [ends no jam](silence-ended-a-jam.md).

**Found by** an independent review of the documented limits, and shown by killing a GTFS bridge.

**How it shows.** While a Kafka source, its broker or a GTFS bridge is down, answers are `empty`, with `observed` 1 and neither `refused` nor `silent_stations`. Once they are final, maps and rules say `no_traffic`, and an alert for speeding ends.

**Cause.** Stations measure only what reaches them, and the cluster does not know that a source is meant to be running. To a station, one that has died is a sender that has finished.

**Tried.** Calling a group silent whenever its readings stop, though their station replies. That marked every road that really emptied, and failed `TestARoadThatAFarStationFeedsIsSilentWhileThatIsDown` and two other tests.

**What it needs.** Sources that register with the coordinators, hold a lease while they are up to date, and are retired by an operator. A broken connection alone is no sign: the source may be back at other stations, and a dead broker breaks none. That was not built.
Meanwhile [`GridlineSourceSilent`](../../docs/runbook.md#gridlinesourcesilent) watches a source.

**Test.** `TestTheRoadsOfADeadBridgeAreNotCalledEmpty` in cmd/gridline.
