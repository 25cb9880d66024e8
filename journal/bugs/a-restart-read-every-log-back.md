# A plain restart had its groups read their logs back, and shed live readings

Fixed. It came with [the fix for old disks](old-disks-in-turn-forget-what-was-saved.md), and was never released. No count was wrong.

**How it showed.** An independent test of that fix restarted one of six stations, which together used a third of one core. The core was then full for 8 to 14 s, and 145,000 to 409,000 readings were not saved in three runs. Version 0.8.0 saved all.

**Cause.** To tell whether a log had all of a second, it was decoded and its frame was made again. The restarted station did that for the whole resend horizon, and so did both members of each group in which it was the spare.
That is as much work as saving the readings was. The simulation does not charge for CPU.

**Fix.** A log can lack a part of a sealed second only if it took the seal from another log, or the disk was damaged. It now stores the newest such second, and only periods up to that are read back.
To pace the reading was rejected: a rolling restart would take several times as long.

**Cost.** Eight bytes in each stored state of a log. A log of 0.8.0 lacks them, and is read back once. Damage to a running member's disk is no longer noticed by another's restart.

**Test.** `TestAPlainRestartHasTheOtherMembersReadLittleOfTheirLogs` in internal/station. The simulation of internal/station/pair checks each second that is called whole, and must find a mutant that calls all so.
