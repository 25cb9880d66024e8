# Only the machine that saved a second alone can settle its resends

**Open.** It can leave a sender without a status. It was called a limit for a time, as the last paragraphs say.

**It was open.** Senders may never learn a status. No status or count is wrong, and no saved reading is lost.

**Found by** the review of [the fix for machines that are emptied in turn](two-emptied-machines-left-resends-unknown.md), on real processes.

**How it showed.** One of two machines was lost, and its stations were drained and forgotten, so the other saved alone. The lost one came back, and all stations were healthy. Then the first lost its disk.
History was whole. But with a resend horizon of 200 s, 7,175 of 13,143 saved readings were `unknown` when they were sent again. With a later grace, none was.

**Cause.** A station that is given a seat copies the group's frames. But it copies entries, which name the vehicles, only of epochs that named it (internal/station/logcopy.go).
So those of an epoch on one machine stay there, and so do those of one that [its last station closed](a-close-waited-for-forgotten-stations.md). The second machine must join, and the disk be lost, within the horizon, which is 60 s by default.

**What is left to try.** New members could copy the entries of such epochs, and be asked about resends. That changes who may answer a lookup, and was not built.
Or they could stay unhealthy until the horizon has passed, which would only warn the operator.

**Test.** `TestAResendIsSettledAfterTheMachineThatSavedAloneIsEmptied` in internal/station is expected to fail.

**Why it was called a limit.** `unknown` is true. `TestAResendIsUnknownAndNeverLateAfterTheMachineThatSavedAloneIsEmptied` holds that.

**Open again.** A resend is promised the same final status, and the fix is untried. `TestAResendIsSettledAfterTheMachineThatSavedAloneIsEmptied` is back, and is expected to fail.
