# Two stations could not give a lost row back if one had seen its log get further

Fixed. Lost data.

**How it showed.** By reading, in an independent review, and then in a test. The coordinators had lost a group's new log, and two stations outside the group sent its row. Neither counted, so the coordinators went on with the log before it.

**Cause.** The two rows had to be equal but for the commit index. The newest sealed second is recorded with that index, and differed too.

**Fix.** It is left out of the comparison, and the lesser is taken.

**Cost.** None.

**Test.** `TestTwoStationsGiveBackALostRowAlthoughOneHasSeenItsLogGetFurther` in internal/coordinator.

**Since.** In [0.8.0](../three-or-five.md) no station gives a row back to the coordinators, and the tests of that are gone. `TestThePromisesHoldWhenAStoreThatHasGoneBackIsPutRight` in internal/lab/sim shows what too many bad disks do now.
