# Disks that are replaced in turn lose the seconds that are in doubt

**Open.** Lost data, also in 0.8.0. No answer is wrong.

**How it showed.** In an independent test, one station stayed down after a power cut, and was replaced. The other two members got new disks, each once all nodes said 200. When the third returned with its disk, the group's last seconds stayed `incomplete`.
`gridline status` had listed them as in doubt, beside "3 of 3" copies.

**Cause.** A close that waits for an absent member excuses every station that has replied, also one that has just lost its log. Logs in doubt are not copied.

**What failed.** A member that had lost its log was not excused while one other had its own and the third might return. That kept the seconds on real processes.
But beside a station that is lost for good, one with a damaged disk then stays unhealthy until an operator comes. The simulation demands that it does not (`TestHistoryHoldsThroughAnyFaults`, seed 77), so that was taken out.

**What is left to try.** The emptied member could copy the other's log before it is excused, and a close could take that copy as the other's evidence.

**Test.** `TestAnEmptiedStationIsNotHealthyWhileSecondsInDoubtDependOnTheNextDisk` in internal/station is expected to fail.
