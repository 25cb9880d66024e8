# A member that never stopped was unhealthy beside seconds in doubt

Fixed before a release. Misleading output. Found by a test of [the fix that copies seconds in doubt](new-disks-are-healthy-beside-seconds-in-doubt.md), which caused it.

**How it showed.** One station of three was dead, and another restarted. The third then said 503 until the dead one returned, though it had lost nothing and readings were saved.
A balancer that goes by `/healthz` had no station left. In a larger city that lasted until the dead one was replaced.

**Cause.** When a close waits, each member compares its frames with the others' again. That included the one for which the close waits.

**Fix.** A process that was the epoch's member compares again only with those that have replied. A restarted one still waits for all, since its disk may be old.

**Test.** `TestAMemberThatNeverStoppedIsHealthyBesideADeadOneAndARestartedOne` in internal/station.
