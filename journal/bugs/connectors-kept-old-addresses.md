# Connectors never learnt a station's new address

Fixed. Lost data.

**Found by** an independent test of the clients and connectors.

**How it showed.** Four stations were moved to new addresses, one at a time. From then on the Kafka source and the GTFS bridge saved nothing, and stayed up.

**Cause.** They asked for the addresses once. So did `gridline load`, and Python's `Client.sender`.

**Fix.** The Go sender has `SetStations`, and the three commands ask for the city every 2 s. Python's sender asks while one of its stations fails.

**Cost.** One small request to a gateway every 2 s, for each connector.

**Rejected.** Ending the connector would lose the bridge's backlog, and needs a supervisor.

**Test.** `TestReadingsGoToAStationsNewAddress` in internal/kafka, and `test_readings_go_to_a_stations_new_address` in python/tests/test_sender.py.
