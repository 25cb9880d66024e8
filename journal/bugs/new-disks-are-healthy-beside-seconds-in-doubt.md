# Disks that are replaced in turn lose the seconds that are in doubt

Fixed. Lost data, also in 0.8.0. No answer was wrong.

**How it showed.** In an independent test, one station stayed down after a power cut, and was replaced. The other two members got new disks, each once all nodes said 200. When the third returned with its disk, the group's last seconds stayed `incomplete`.
`gridline status` had listed them as in doubt, beside "3 of 3" copies.

**Cause.** A close that waits for an absent member excused every station that had replied, also one that had just lost its log. Three things were on single disks: the log, the frames after the record, and the fact that a member had logged no more.

**Fix.** While a close waits, the row keeps each witness's position and newest frame, and names the newest log. The epoch's stations copy that log, the group's members copy those frames, and health waits for both.
A later log has everything that was acknowledged from an earlier one. So a witness without its disk still counts, if any station has a log that goes as far. A ban drops what the row kept of that station.

The copy leaves out seals that are not final, and carries their entries, since no frame is made of those. It settles no resend until a close has chosen it, since a later term may have replaced it.

**What failed.** A member that had lost its log was not excused while one other had its own and the third might return. Beside a station that is lost for good, it then stayed unhealthy until an operator came (`TestHistoryHoldsThroughAnyFaults`, seed 77).
To raise the record to one witness's newest frame was rejected: a thief could then make all of the epoch's frames unprovable.

**Cost.** A waiting epoch's row has three more positions and links. The open seconds are sent once to each station that lacks them, so their vehicle ids are on up to three disks until the close. The group's members compare their frames once more, and are unhealthy meanwhile. No file's format has changed.

**Test.** `TestDisksThatAreReplacedInTurnKeepTheSecondsInDoubt` and `TestAnEmptiedStationIsNotHealthyWhileSecondsInDoubtDependOnTheNextDisk` in internal/station. `TestHealthyStationsKeepSecondsInDoubtThroughNewDisks` in internal/lab/sim.
