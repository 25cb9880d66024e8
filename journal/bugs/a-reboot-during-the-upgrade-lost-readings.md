# A reboot during the upgrade from 0.8.0 lost readings, and stopped every group for an hour

Fixed. Lost data.

**Found by** an independent test of the operator's tools, on machines without a firmware UUID.

**How it showed.** All were stopped, rebooted, and started with `--machine-id`. Nothing was saved until `autonomy_s` had passed, and the last two seconds before the stop stayed `incomplete`.

**Cause.** The stored epochs had no hardware id, so no later process could prove a reboot, and no disk was evidence. Adding `--machine-id` to a machine that had gone by its UUID did the same.

**Fix.** Only 0.8.0 ran stations without an id, and the upgrade stops all nodes. So such a member has ended once a process in another boot has its folder.
A station with `--machine-id` also reports the id that it would have had without, which counts against a process of 0.8.0 that went by that, and [against no other](a-clone-with-its-own-id-passed-for-a-reboot.md).

**Rejected.** To take every member of 0.8.0 as ended, whoever replies. An operator who had missed three old stations would then get two epochs for one second.

**Test.** `TestStationsThatHadNoHardwareIDAreRebootedWithOneAndLoseNothing` in internal/coordinator/epochs, `TestWhatALaterProcessShowsOfAnEarlierOne` in internal/model/epoch, and the test of internal/model/machine.
