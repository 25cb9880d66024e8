# A stolen station could replace the readings of any group at the mergers

Partly fixed. Wrong answer.

**How it showed.** In a review of what a station can send, and then in a test: a frame under another group's number, sent before the real one, made the answers leave out a cell's readings and still be complete. So did a frame of the thief's own group with a share of that cell.

**Cause.** A merger took any frame from any station, and any cell from any frame.

**Fix.** It takes a frame only from a station that is or was a member of that group, or through its partner, which has checked the same. Others are counted as `foreign` refusals. It takes a share only from the cell's home, or from a group that the view or the home's frame names as a destination. But a thief can still [have its group listed as one](stolen-station-joins-transfers.md).

**Cost.** A fetched reply is relayed to the partner after it has been unpacked, and not before. While a merger's view lacks a new destination, that group's shares wait for the home's frame.

**Test.** `TestAStationCannotReplaceTheFramesOfAGroupThatItHasNoPartIn` and `TestAGroupsFrameCannotReplaceTheCellsOfAnother` in internal/merger.
