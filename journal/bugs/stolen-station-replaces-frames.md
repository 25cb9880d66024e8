# A stolen station could replace the readings of any group at the mergers

Fixed. Wrong answer.

**How it showed.** In a review of what a station can send, and then in a test: a frame under another group's number, sent before the real one, made the answers leave out a cell's readings and still be complete. So did a frame of the thief's own group with a share of that cell.

**Cause.** A merger took any frame from any station, and any cell from any frame.

**Fix.** It takes a frame only from a station that is or was a member of that group, or through its partner, which has checked the same. Others are counted as `foreign` refusals. It takes a share only from the cell's home, or from a group to which the home's frame of that second gives those very slots. So a group that has or once had some of a home's slots cannot replace the others.

**Cost.** A fetched reply is relayed to the partner after it has been unpacked, and not before. A destination's shares wait for the home's frame, so while a home is silent its transferred slots are missing too.

**Test.** `TestAStationCannotReplaceTheFramesOfAGroupThatItHasNoPartIn`, `TestAGroupsFrameCannotReplaceTheCellsOfAnother` and `TestADestinationCannotReplaceSlotsThatItWasNotGiven` in internal/merger.
