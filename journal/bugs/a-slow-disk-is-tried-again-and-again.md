# A disk that stays slow delays answers again and again

Open. Late answers. No reading is lost.

**Found by** an independent test of the core.

**How it shows.** One of four stations had syncs of 0.6 to 3 s for 100 s. Answers were half a second to a second later about 10, 20, 40 and 75 s into the fault. The guarantee is "once, by up to 100 ms".

**Cause.** A spare makes no syncs, so the coordinator can learn that a disk has recovered only by trying it. Whenever the station's bench runs out (internal/coordinator/epochs/bench.go), it gets the lead again, and the new epoch stalls until the backup switches.

**What a fix needs.** A benched station could time some syncs of its own, and get the lead only once those are quick. That was not tried.

**Test.** `TestADiskThatStaysSlowDelaysFramesOnlyOnce` in internal/station is expected to fail. It passed in a trial whose first bench outlasted the test.
