# The bins at both ends of a long stop were skipped

Fixed. Lost data.

**Found by** an independent test of history, in three ways.

**How it showed.** After a stop of over `retention_s`, the bin in which it began stayed `incomplete`: always for segments if the stop began early in a bin, and for areas if the mergers came back late.
With a store that came back late, segments also lost the senders' backlog from the stop's last `late_s`. No notice said so.

**Cause.** A stop's middle gets no bins, and each of the two recorders worked out the middle for itself, from `late_s` alone. But a bin is whole only with a row for every bin in which its readings can arrive.
So the first bins of arrival in a stop are needed by the bin before it, whose end and not start decides, and its last bins are needed by the late readings that come after it.

**Fix.** `Schedule.ArrivalsEnd` says which seconds of arrival a bin needs, and `View.NextNeededBin` which bins a hold may not pass. Both recorders, `View.Kept` and deleted queries use them. A bin that is skipped can have no reading, so it needs no notice.

**Cost.** Up to `late_s` and two bins more are written for each long stop.

**Test.** `TestBothRecordersWriteTheBinsAtBothEndsOfALongStop`.
