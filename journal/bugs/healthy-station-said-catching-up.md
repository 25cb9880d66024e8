# A healthy station's /healthz said "catching up" now and then

Fixed. Misleading output.

**How it showed.** An idle cluster's stations answered 503 once in 500 to 1,000 requests. Operators wait on that signal, and it failed a run of CI by chance.

**Cause.** A Raft message raises the commit index, and the turn that applies the entry comes a moment later. A health check that fell between the two saw a member that was behind.

**Fix.** A member is behind only if its last turn left committed entries to apply. The check from outside now waits out "no leader", which is true during an election after a stall of the machine, and still fails at once on any other complaint.

**Cost.** None.

**Test.** `TestAStationIsHealthyBetweenHearingOfACommitAndApplyingIt` in internal/station/replica.
