# Changing a group's disks one at a time, as the runbook says, lost its frames

Fixed. Lost data.

**How it showed.** Each change took longer than `--replace-after`. The emptied station's `/healthz` said 200 within seconds, and `status` said "3 of 3", with next to none of the frames copied. After the third disk, saved seconds were `incomplete` for good.

**Cause.** A station waited for frames only in the groups that it was in when it started. One that had been replaced was in none, and neither it nor its substitute waited when given a seat.

**Fix.** A station waits whenever it becomes a member, also for a former member from which it is fetching. One that starts is not healthy until each member of its former groups says that it has the frames. `status` and the page count a copy only once it has them.

**Cost.** A station that is given a seat says 503 until it has copied that group's frames, though it takes readings meanwhile. One that restarts says 503 while a member of a former group is down and not yet replaced. Digests, heartbeats and the status each have a new optional field.

**Test.** `TestASubstituteIsNotRestoredUntilItHasTheFrames`, `TestASubstituteThatLostItsSeatWithItsDiskIsNotRestoredUntilTheNextOneIs` and `TestAStationThatLostItsSeatWithItsDiskIsNotRestoredUntilItsSubstituteIs` in internal/station/framestore, and `TestTheStatusNamesAMemberThatIsStillCopyingFrames` in internal/coordinator.
