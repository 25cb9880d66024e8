# A second that is not in doubt can wait for a dead pair

Fixed. Windows were `incomplete`, and the status did not say so. No count was wrong.

**Who found it.** The simulation, in one seed of 270, once it [excused only the seconds in doubt](the-checks-excused-too-much.md).

**How it showed.** A group's writer and backup were lost for good. The second before its seconds in doubt stayed `incomplete` as well, though `gridline status` counted only from the record on.
The two new members also reported earlier seconds as missing, which the spare had.

**Cause.** Every fifth second was recorded once the pair's heartbeats reported its seal. The spare is sent the frame in the writer's next round, up to 750 ms later. A pair that died in between had the only copies.
Without that second's digest, no earlier one leads to the record, so none of the epoch's frames could be proved.

**Fix.** A writer reports a link only once it has sent the frame. A spare that is cut off can still miss it, so the status counts from the witnesses' newest frame if that is older than the record.
Others [copy that spare's frames on its word](a-cut-off-spares-frames-stay-on-one-disk.md).

**Cost.** The record can be a heartbeat later.

**Test.** `TestOnlySecondsInDoubtWaitForADeadPair` in internal/lab/sim.
