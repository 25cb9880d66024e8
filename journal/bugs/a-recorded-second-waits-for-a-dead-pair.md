# A second that is not in doubt can wait for a dead pair

**Open.** Windows are `incomplete`, and the status does not say so. No count is wrong.

**Who found it.** The simulation, in one seed of 270, once it [excused only the seconds in doubt](the-checks-excused-too-much.md).

**How it showed.** A group's writer and backup were lost for good. The second before its seconds in doubt stayed `incomplete` as well, though `gridline status` counts only from the record on.
The two new members also reported the five seconds before it as missing, which the spare had. That was not traced.

**Cause.** Every fifth second is recorded once the pair's heartbeats report its seal. The spare is sent the frame in the writer's next round. With one commit a second that was 750 ms after the seal, and 260 ms after the heartbeats. A pair that dies in between has the only copies.

**Why it is open.** No fix was tried. The second itself was on [only two disks](two-lost-disks-lose-readings.md). But the status could count from the spare's newest frame, or the record wait for a spare that is up.

**Test.** `TestOnlySecondsInDoubtWaitForADeadPair` in internal/lab/sim is expected to fail.
