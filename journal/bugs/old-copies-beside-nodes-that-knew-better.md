# A group on three old copies sealed seconds again, although running nodes had seen them sealed

Partly fixed. Wrong answer.

**How it showed.** While no coordinator led, a group's three folders were put back from copies that were 6 to 25 s old. Windows were `ok` or `empty` without thousands of saved readings, and those were later called `late`.

**Cause.** Only the coordinators recorded how far a log was committed.

**Fix.** Mergers and grantors are witnesses. A leader sends them notes of its commit index, that entry's term and its newest seal. When two voters have restarted, they ask the witnesses before they start Raft, and the log is lost if it is shorter.

They wait only 1.5 s, since a group must come back from a power cut without a witness. But one that was silent keeps its note, because nobody sends it another until it has replied, and a silent merger is sent no frames either. Members keep the log's jumps: the seconds that a new leader sealed at once, and where its term began. A note contradicts a jump if its seal is inside it, or if it has an earlier term at a later index. The leader then logs the loss, no frame from the jump on is sent to anybody, and the coordinators [make those seconds void](old-copies-started-before-the-coordinators.md). While a witness is silent after a restart, no reading of the outage is saved or called `late`. With the coordinators leading, a grantor is [waited for only briefly](a-silent-grantor-is-waited-for-only-briefly.md).

A witness may be silent until the log has been replaced or lost, so the group's row keeps the jumps that may follow a loss: each long one, and the first after a restart that a witness has missed. Most members must report a jump. A witness tests its note of a dropped log against them, and shows it to the coordinators, which make the seconds void. Until then it does not reply to the next log's members, which therefore send it no frames.

Until a node that knows better is heard, a merger that does not can still answer from the wrong frames. No fix exists for that. Take two runs that are the same up to a moment T, with the coordinators down. In one the power fails at T, and one merger stays dead. In the other the stations' disks are copied at T, more is saved, the power fails for all but that merger, which is paused, and the copies are put back. All the other nodes start at the same time from the same bytes, and hear the same. The first run must be served, so the second gets the same answers. More kinds of witness, such as gateways, would only add to the nodes that must have restarted or be silent. Meanwhile the wrong frames can also reach a merger that knows better, through another merger or a former member.

Two more cases stay open, and in them the wrong frames and their history stay for good.

- **The witness is silent through 32 more outages,** and the log is gone or both an hour and the retention have passed. The row keeps only the newest 32 jumps that may follow a loss. Members keep those too,
  so [mere changes of leader](elections-pushed-out-a-doubted-jump.md) no longer count. Any store has such a bound, since a witness can be silent for ever. A note that is older than every jump cannot be taken for a loss, because a grantor's usually is.
  Left to try: to make a jump void as it leaves the row, if a witness has been silent ever since. Nothing records that yet.
- **The log is lost before the coordinators have saved the jump,** which no node then has. To make a lost log's seconds void from its last record on was tried, where that record is over 30 s old. It mends the case.
  But after any loss of two disks during an outage of the coordinators, it also discards the frames that survive, and the whole city's history of that outage. That fault is far likelier, so it was undone.
  Left to try: to do so only if one witness's note of the lost log is of an earlier term than another's. That needs all witnesses to report such notes, and still voids good seconds when one was merely cut off.

**Cost.** Three new messages, one of them about 20 bytes with each frame, and a new kind of entry. A restart of two members takes a round trip longer, or 1.5 s if a witness is down. In that case resends from the outage and the next few seconds are `unknown` meanwhile. A new member serves a merger a round trip later. Once a loss is shown, the group's windows are `incomplete` until a coordinator leads. A group's row grows by about 25 bytes with each outage, up to 32 of them. A merger that is out of touch with the coordinators gets no frames from a log that its view lacks.

**Test.** `TestAMergerShowsThatAGroupsDisksAreOldCopies`, `TestGrantorsShowThatAGroupsDisksAreOldCopies`, `TestMembersThatAMergerHasShownToBeOldCopiesRememberThat`, `TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre`, `TestGrantorsThatAreCutOffWhileOldCopiesStartShowWhatTheyAreLater`, `TestALossThatAMergerHasShownLateOutlastsAPowerCut`, `TestAPausedMergerShowsOldCopiesThatLackNoSeal`, `TestMergersThatAreSilentForOverAnHourStillShowOldCopies`, `TestMergersThatAreSilentUntilTheLogIsReplacedStillShowOldCopies`, `TestMergersThatAreSilentUntilTheLogIsLostStillShowOldCopies` and `TestOldCopiesCallNoSavedReadingLateWhileTheMergersArePaused` in internal/lab/sim. `TestNoMergerAnswersFromOldCopiesWhileAnotherKnowsBetter`, `TestMergersThatAreSilentThroughManyOutagesAndAnHourStillShowOldCopies` and `TestSilentMergersShowOldCopiesWhoseLogIsLostBeforeTheCoordinatorsReturn` are expected to fail.
