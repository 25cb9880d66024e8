# A stolen station could replace the readings of any group at the mergers

Fixed. Security.

**How it showed.** In a review of what a station can send, and then in a test: a frame under another group's number, sent before the real one, made the answers leave out a cell's readings and still be complete.

**Cause.** A merger took any frame from any station.

**Fix.** It takes a frame only from a station that is or was a member of that group, or through its partner, which has checked the same. Others are counted as `foreign` refusals.

**Cost.** A fetched reply is relayed to the partner after it has been unpacked, and not before.

**Test.** `TestAStationCannotReplaceTheFramesOfAGroupThatItHasNoPartIn` in internal/merger.
