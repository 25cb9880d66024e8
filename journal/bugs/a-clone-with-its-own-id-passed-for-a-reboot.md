# A clone with a `--machine-id` of its own passed for its original's reboot

Fixed. Lost data, and wrong answers. It was caused by [another fix](a-reboot-during-the-upgrade-lost-readings.md), and never released.

**Found by** the review of that fix.

**How it showed.** Two members' machines were cut off from the rest, and ran on. Their clones had kept the firmware's UUID, and were started with `--machine-id`. The originals saved readings for about 12 s more, and final answers called those seconds `empty`.
With other UUIDs, or before that fix, the seconds were `incomplete`.

**Cause.** A station also reports the id that it would have had without the flag. That counted against any earlier process which went by it, so the flag could no longer tell a clone apart.

**Fix.** It counts only against a process of 0.8.0, whose nodes the upgrade has stopped.

**Cost.** A machine that is given an id after a power cut counts as another, as in 0.8.0. No node can tell it from the clone. A station that was stopped by SIGTERM is not affected.

**Test.** `TestOnlyWhatTwoProcessesCannotShareProvesThatOneHasEnded` in internal/model/machine.
