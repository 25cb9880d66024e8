# One machine's wrong clock deleted all history

Fixed. Lost data.

**How it showed.** The machine of the coordinators and gateways booted before the stations, with its clock two years ahead. The first compaction removed every day. The record of a deleted query, without which its bins cannot be asked for, went by its file's date alone.

**Cause.** The time of expiry was the lesser of two times that both came from that clock.

**Fix.** The store has to agree: the newest `history_days` + 2 days that it has always stay. The record of a deleted query stays while any bin of it does.

**Cost.** Days go one day later. A history with holes is kept longer, and one that gets no new days is not expired. A clock that jumps to a new wrong day again and again can still expire one day early for each jump after the first.

**Test.** `TestAClockThatIsAheadExpiresNothing` and `TestADeletedQuerysRecordStaysWhileItHasBins` in internal/history.
