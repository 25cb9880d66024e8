# History gave up some bins that stations still had

**Found by** a review of [the fix that holds frames for history](history-alone-keeps-no-frames.md), and an independent test in which a group's members died in turn.

**It showed** without the archive, in three ways. A group was out of reach for over `retention_s` and a quarter, while others delivered. Its members died in turn, and their substitutes had nothing. Or the store was away for that long, and a disk was nearly full. Those bins stayed missing.

**The cause.** History gave up by time, where the archive gives up on evidence. The view had one second for the whole city, so a recorder could not wait for one group without filling all disks. Stations answered "not yet", and coordinators marked an epoch as lost, only while the archive was on. And a nearly full station dropped held frames.

**The fix.** History waits as the archive does, with the same evidence and the same kind of row in the view (`view.Lead`).
A recorder sweeps its backlog. It passes a row whose readings may yet come, reports the homes of that row's query, and returns to it in the next sweep. Only those homes' groups and their borrowers hold their frames for it.
A nearly full station sheds new readings once history is two bins overdue. `history_hold_s` ends that, and no frames are held for an absent store if no query keeps history.

Remakes also go round for certain now. With bins shorter than a remake, new rows kept them from ever returning to the old ones.

**Rejected.** Waiting with the archive on too: one query of the whole city would again [make all stations keep their frames](one-group-makes-all-stations-keep-their-frames.md), and the archive has the readings. Storing a waiting bin's partial sums, so that only the absent group need hold anything: it needs a new kind of row in every reader.

**It costs** availability. Without the archive, a dead group that nobody forgets makes every group in its queries' areas hold frames, and in the end shed. The status and GridlineHistoryNotWritten report it from the start. Other groups hold theirs for the length of a sweep.
A nearly full station also sheds while bins that cannot be made wait to be given up.

**Tests:** `TestBinsOutlastAGroupThatIsCutOffBeyondTheRetention`, `TestOnlyTheHomesOfQueriesThatWaitHoldTheirFrames`, `TestFramesThatHistoryLacksOutlastANearlyFullDisk`, `TestHistoryHoldSLimitsForHowLongFramesAreHeld`, and in the simulation `TestHistoryWaitsForMembersThatDiedInTurn` and its neighbours.
