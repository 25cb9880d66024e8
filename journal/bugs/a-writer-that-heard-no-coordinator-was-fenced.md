# A writer that heard no coordinator cost its group 4 s of readings

Fixed. Readings were `late`.

**How it showed.** An independent test of the pair protocol cut one station off from the coordinators alone. From 33 to 36 s later its group saved nothing.

**Cause.** Only the writer ends an epoch, and it never saw the row that asked for that. After 30 s the healthy epoch was fenced.

**Fix.** A backup that has seen that row for 10 s treats the writer as silent. The usual switch follows, which is safe at any time, and the new writer ends the epoch.
Passing the request on in acks was rejected: the old writer knows neither the next epoch's members nor a way to report the end.

**Cost.** One switch. An epoch with no running spare is still fenced.

**Test.** `TestAWriterThatIsCutOffFromOnlyTheCoordinatorsCostsNoReading` in internal/station.
