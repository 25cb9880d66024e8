# One machine's wrong clock deleted all history

Partly fixed. Lost data.

**How it showed.** The machine of the coordinators and gateways booted before the stations, with its clock two years ahead. The first compaction removed every day. The record of a deleted query, without which its bins cannot be asked for, went by its file's date alone.

**Cause.** The time of expiry was the lesser of two times that both came from that clock.

**Fix.** The store has to agree: a day goes only when the files of later days span `history_days` and a day more, so the days that a clock skips do not count, however often it does so. The record of a deleted query stays while any bin of it does.

Still open: a file's name gives only its first and last second. So a clock that leaps forward by hours, day after day, makes days that seem fuller than they are, and each of them can expire an old one early. Counting the days' folders was tried first, and was weaker. Left to try: count the bins in the files, which means reading a file of every day at each compaction.

**Cost.** Days go one day later. A history with holes is kept longer, by as long as the holes are, and one that gets no new bins is not expired. While a day is due, a compaction lists each day twice.

**Test.** `TestAClockThatIsAheadExpiresNothing`, `TestAClockThatLeapsAgainAndAgainExpiresNothing` and `TestADeletedQuerysRecordStaysWhileItHasBins` in internal/history. `TestAClockThatLeapsWithinEachDayExpiresNothing` is expected to fail.
