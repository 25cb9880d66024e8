# After a snapshot from before a raise of `late_s`, the archive could not be read

Fixed. Lost data.

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes were put back, and the store was not. Any question about the time between the raise and the putting back got 503, for as long as those days were kept.

**Cause.** A file that stated a longer `late_s` than the view's failed the read, since the view was taken to be about to learn of the raise. This view never did.

**Fix.** The question, backfill or mending starts again with the file's raise added to its own copy of the schedule. That is right for a view that lags too, so the error is gone.
Counting such readings as punctual, as for an earlier cluster's files, could have counted them twice beside the additions that history already has.

**Cost.** Such a read begins twice. A backfill whose round ends between the putting back and the next raise can leave the bins of that round's last `late_s` incomplete; that is from reading.

**Test.** `TestTheArchiveIsReadByItsOwnLateSIfTheViewLacksARaise`.
