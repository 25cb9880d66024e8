# A deleted query's last bins never got their late readings

Fixed. Lost data.

**Found by** an independent check of clients' records.

**How it showed.** A feed was 40 s late. All 3,000 readings of a bin were saved 15 s before the query was deleted, and the bin stayed `empty` and not `final` for good. If such a query was restored after the retention, its last bins became `incomplete`.

**Cause.** Recording ended with the last bin's own end, and history was cut off 30 s before the deletion.

**Fix.** A deleted query keeps its row until `Schedule.ArrivalsEnd` of its last bin. Mergers and the mending from the archive write the additions to its bins, and no later bin. Its history is cut off at the present.
Earlier releases wrote no such additions, so a step that lacks them falls back to the cut-off that it has.

A file of segments is known by its name alone, and one with only a deleted query's additions must not pass for the whole if the query is restored. It is named as having some segments, which every release reads, and the merger remembers that it is done.
Writing whole files would have been simpler, but would have gone on recording a deleted query for up to six hours.

**Cost.** A deleted query counts towards the cluster's room for `late_s` longer, and each bin of that time is remade from the stations. Its last files of segments are not compacted.

**Tests.** `TestADeletedQuerysBinsGetTheirLateReadings`, `TestANetworkQueryThatIsRestoredGetsTheBinsSinceItsDeletion`, `TestADeletedQueryCountsTheLateReadingsThatItHasAndNeedsNoneFromAfterItsDeletion`.
