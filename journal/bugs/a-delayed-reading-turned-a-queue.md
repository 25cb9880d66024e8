# One delayed reading turned a standing queue to another direction

Fixed. Wrong answer.

**Found by** an independent test of the connectors.

**How it showed.** Cars turned east and stood. After one reading of each from before the turn came late through Kafka, the query for the south counted them. Messages that were spread over partitions left 60% of the standing readings with no heading.

**Cause.** Any reading with a heading replaced the vehicle's last place, even a later one, and a poll's partitions were taken in any order.

**Fix.** The source sorts a poll by time, and [keeps each vehicle's places in order](a-source-forgot-headings.md). In the bridge and the import, a reading that has been overtaken replaces nothing.

**Cost.** A sort of each poll that has a standing vehicle without a heading.

**Test.** `TestADelayedReadingDoesNotTurnAVehicleThatStands` in internal/model/track.
