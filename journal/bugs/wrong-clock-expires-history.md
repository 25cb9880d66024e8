# One machine's wrong clock deleted all history

Fixed. Lost data.

**How it showed.** The machine of the coordinators and gateways booted before the stations, with its clock two years ahead. The first compaction removed every day. The record of a deleted query, without which its bins cannot be asked for, went by its file's date alone.

**Cause.** The time of expiry was the lesser of two times that both came from that clock.

**Fix.** The store has to agree: a day goes only when the bins of later days cover `history_days` and a day more, so the time that a clock skips does not count, however often it does so. The record of a deleted query stays while any bin of it does.

Counting the days' folders was tried first, and then the spans in the files' names. A clock that leaps by hours, day after day, got past both. So when the names say that a day is due, the bins are read. Of a large file only the oldest queries are read, two days of bins in all, since every query lacks the time that is skipped. Before and after all of those bins the name is believed, or a history of short-lived queries would never expire. So the count is too high only for leaps in a part of a day in which none of its oldest queries existed.

**Cost.** Days go one day later. A history with holes is kept longer, by as long as the holes are, and one that gets no new bins is not expired. A hole in the middle of a day counts if the oldest queries have it, even if younger ones do not. While a day is due, a compaction lists each day up to three times, and may read the beginning of a few files of each. That was not measured.

**Test.** `TestAClockThatIsAheadExpiresNothing`, `TestAClockThatLeapsAgainAndAgainExpiresNothing`, `TestAClockThatLeapsWithinEachDayExpiresNothing`, `TestDaysOfManyShortLivedQueriesExpire` and `TestADeletedQuerysRecordStaysWhileItHasBins` in internal/history.
