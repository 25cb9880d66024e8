# A group on three old copies sealed seconds again, although running nodes had seen them sealed

**A limit,** by the proof below. The tests that were expected to fail are replaced, as the last paragraph says.

**It was open.** Wrong answer.

**How it showed.** While no coordinator led, a group's three folders were put back from copies that were 6 to 25 s old. Windows were `ok` or `empty` without thousands of saved readings, and those were later called `late`.

**Cause.** Only the coordinators recorded how far a log was committed.

**Fix.** Mergers and grantors are witnesses. A leader sends them notes of its commit index, that entry's term and its newest seal. When two voters have restarted, they ask the witnesses before they start Raft, and the log is lost if it is shorter.

They wait only 1.5 s, since a group must come back from a power cut without a witness. But one that was silent keeps its note, because nobody sends it another until it has replied, and a silent merger is sent no frames either. Members keep the log's jumps: the seconds that a new leader sealed at once, and where its term began. A note contradicts a jump if its seal is inside it, or if it has an earlier term at a later index. The leader then logs the loss, no frame from the jump on is sent to anybody, and the coordinators [make those seconds void](old-copies-started-before-the-coordinators.md). While a witness is silent after a restart, no reading of the outage is saved or called `late`. With the coordinators leading, a grantor is [waited for only briefly](a-silent-grantor-is-waited-for-only-briefly.md).

A witness may be silent until the log has been replaced or lost, so the group's row keeps the jumps that may follow a loss: each long one, and [all up to](a-second-restart-hid-a-short-jump.md) the first after a restart that a witness has missed. Most members must report a jump. A witness tests its note of a dropped log against them, and shows it to the coordinators, which make the seconds void. Until then it does not reply to the next log's members, which therefore send it no frames.

Until a node that knows better is heard, a merger that does not can still answer from the wrong frames. No fix exists for that. Take two runs that are the same up to a moment T, with the coordinators down. In one the power fails at T, and one merger stays dead. In the other the stations' disks are copied at T, more is saved, the power fails for all but that merger, which is paused, and the copies are put back. All the other nodes start at the same time from the same bytes, and hear the same. The first run must be served, so the second gets the same answers. More kinds of witness, such as gateways, would only add to the nodes that must have restarted or be silent. Meanwhile the wrong frames can also reach a merger that knows better, through another merger or a former member.

The row [keeps every such jump](outages-pushed-out-a-doubted-jump.md) while a witness is silent. And if the log is lost before the coordinators have saved the jump, [one remaining member's word is enough](a-lost-log-took-its-jump-with-it.md).

What remains is a log whose members are all gone for good before any has told a coordinator of its jump. Answers that were given from the wrong frames, and their history, then stay.
The same run with true disks in place of the copies leaves every remaining node with the same record and the same notes. So no fix can tell the two apart, and any would have to void good seconds in that run.
To count the time in which nobody watched the log as a jump [was tried and undone](a-lost-log-took-its-jump-with-it.md). It left these three forms even so.

- **The members never start again, and an operator replaces them.** To count the unwatched time as a jump there too was tried. `TestThePromisesHoldThroughAnyFaults` then failed with seed 1, which has no old copies:
  two members died just after a seal, and 79 s of the city's history became void, with the frames that the third member still had. In a real city that is all the hours until the operator acts. It was undone.
- **The copies are older than the coordinators' record.** Seconds were void only from 10 s before the record on. The copies may be of any age, so a fix would have to void the city's whole history whenever a log is lost.
- **No witness that still runs has a note from more than 3 s after the last seal that the coordinators know of.** Every node then knows just what it would if the log had ended there.

Nothing is left to try.

**Cost.** Three new messages, one of them about 20 bytes with each frame, and a new kind of entry. A restart of two members takes a round trip longer, or 1.5 s if a witness is down. In that case resends from the outage and the next few seconds are `unknown` meanwhile. A new member serves a merger a round trip later. Once a loss is shown, the group's windows are `incomplete` until a coordinator leads. A group's row grows by about 25 bytes with each outage, up to 32 of them unless a witness is silent. A merger that is out of touch with the coordinators gets no frames from a log that its view lacks.

**Test.** `TestAMergerShowsThatAGroupsDisksAreOldCopies`, `TestGrantorsShowThatAGroupsDisksAreOldCopies`, `TestMembersThatAMergerHasShownToBeOldCopiesRememberThat`, `TestAMergerThatIsPausedWhileOldCopiesStartStillShowsWhatTheyAre`, `TestGrantorsThatAreCutOffWhileOldCopiesStartShowWhatTheyAreLater`, `TestALossThatAMergerHasShownLateOutlastsAPowerCut`, `TestAPausedMergerShowsOldCopiesThatLackNoSeal`, `TestMergersThatAreSilentForOverAnHourStillShowOldCopies`, `TestMergersThatAreSilentUntilTheLogIsReplacedStillShowOldCopies`, `TestMergersThatAreSilentUntilTheLogIsLostStillShowOldCopies` and `TestOldCopiesCallNoSavedReadingLateWhileTheMergersArePaused` in internal/lab/sim. `TestNoMergerAnswersFromOldCopiesWhileAnotherKnowsBetter`, `TestSilentMergersShowOldCopiesWhoseMembersAreReplacedBeforeTheyReport`, `TestSilentMergersShowOldCopiesOfALostLogThatTheyLastSawJustAfterItsRecord` and `TestAllSecondsAreVoidSinceCopiesThatAreOlderThanTheRecordOfALostLog` were expected to fail.

**Now a limit.** Nodes now wait for a coordinator, and a close from disks asks the record and the mergers. Unmarked old copies of which none of those knows better are outside the [fault model](../../docs/guarantees.md#the-fault-model). [What became of the earlier tests](../ported-tests.md).

**Open again.** A close waits for a silent merger only until it is replaced. If that one alone knew better, saved readings are answered `empty`. `TestMergersThatWereSilentUntilTheyWereGivenUpStillShowOldCopies` in internal/lab/sim showed that.
We tried waiting until the merger replies or is forgotten, and that test passed. But a plain power cut beside a dead merger then leaves its last seconds in doubt until an operator acts, and loses them after the retention.
That breaks a promise within the fault model (`TestACloseDoesNotWaitForAMergerThatStaysAway`), and until the merger speaks no node can tell the two runs apart. It was undone.

**Narrower.** That attempt waited for every merger. But the close had also gone ahead when *none* had replied. It now waits until one of the group's mergers has, or all are forgotten.
That delays no answer, since nobody could give one meanwhile; resends of those seconds stay `unknown` for as long. A merger that has lost the territory now testifies too. The test above passes.

What is left is a merger that stays silent for `--replace-after`, while another that has restarted or is new vouches for the copies. Until it speaks, that is the power cut beside a dead merger, which must be closed.
Afterwards only taking back a close would help, which the protocol's fourth rule forbids. `gridline mask` does it by hand. `TestAMergerThatWasGivenUpShowsOldCopiesAfterAnotherHasVouchedForThem` is expected to fail.

**Wider than that.** An independent check restored seven scenarios that Raft had passed. They are in internal/lab/sim/unmarked_test.go, and all failed.
In two the mergers restart before a coordinator has heard them, in one they are forgotten, and in one the copies lack no seal. The other three had been ported only with marked copies.
Where no surviving node has a trace of the loss, that is [the limit of snapshots](snapshot-looks-like-a-power-cut.md).

**Mended for mergers that restart.** A merger now keeps its stamps in `seen-stamps`, and speculative frames carry one too. Four of the seven pass, and so does `TestARestartedMergerShowsOldCopiesWhileTheOtherIsGivenUp`.
Three of those four needed the simulated mergers to have folders, as real ones do. The cost is a synced file of 28 bytes for each running epoch, written a few times a second, for which nothing waits. A power cut loses the last 100 ms of it.

**What is left** has four tests that are expected to fail. In each, the nodes that decide have the same bytes and hear the same as in a run with true disks, which must be settled when its members return.

| the test | its twin with true disks | tried |
|---|---|---|
| `TestMergersThatWereForgottenBeyondACutStillShowOldCopies`, `TestAMergerThatWasGivenUpShowsOldCopiesAfterAnotherHasVouchedForThem` | A power cut in which those mergers die for good, and new or emptied ones take over. | Only a merger that has a stamp of the epoch may vouch. Both pass, but `TestAPowerCutIsSettledBesideNewMergers` then loses saved readings. |
| `TestNoAnswerIsWrongWhenTwoMembersReturnOnUnmarkedCopiesAfterATakeover` | The pair loses power at the moment of the copy. In the test it is cut off from everybody from then on, so nobody ever knew better. | No close from a pair's disks after a takeover. It passes, but `TestSecondsInDoubtAreSettledWhenAMemberReturns` and two more fail. |
| `TestNoAnswerIsWrongFromUnmarkedCopiesThatLackNoRecordedSeal` | The power fails everywhere 620 ms earlier, at the moment of the copy. | The stamps on disk. They show the loss only for groups that sent a frame in that time. Otherwise no disk that is left has changed. |

In the first row a merger does know better, but speaks after the close. Only taking that back would help, as `gridline mask` does by hand. Stamps at the gateways too would pass those two tests, and fail them again once the gateways restart.
In the last, a trace of every saved reading would need a third disk's sync before each acknowledgement, and a wait for that disk after each power cut.

**An independent check of that table.** The second and third rows hold: no node or disk that is left differs between the runs, and the run with true disks must be settled.
The first row holds only until the merger speaks, and its two tests ask afterwards. By then the runs differ. That a close is never taken back is our own rule, so it proves nothing about those answers.
Left to try: keep the closed log's position in the row, and mask the epoch's last seconds when a merger shows a later stamp.

**Mended for a merger that speaks late.** That was done. A close from disks alone leaves the log's position in the row, as `Unproven`, also if it resumes the epoch. A merger keeps a stamp that goes beyond one, and repeats it in its heartbeats.
The leader then sets an ordinary mask, with an audit entry, once for each close, so an operator can lift it. It runs from the last known seal, less the later graces, to a grace and 6 s into the next epoch, which was opened by the copy's mark.
No close is taken back, and no frame or bin is deleted. The test is the one that would have held up the close, had the merger been heard in time, so true disks never meet it. The simulation fails on such a mask unless old copies were put back.
Both tests of the first row pass unchanged. `TestALateMergerShowsOldCopiesOfAnEpochThatWasResumed` and `TestAnOperatorCanLiftTheMaskOfALateMerger` are new. It costs about 20 bytes in the row for each close from disks, and some good seconds on either side of a loss.

**Still open** are the second and third rows, the answers and `late` statuses that were given before the merger spoke, and a merger that returns after the retention.

**How it ended.** It needs two or more unmarked old copies in one group. What is left is a power cut to every node that runs. The guarantee says that such answers lack what was saved since the copy, and never call that time fully observed. `TestNoSecondThatUnmarkedCopiesLackIsCalledFullyObserved` holds that in the two scenarios, and the status names the mergers that have not been heard.
