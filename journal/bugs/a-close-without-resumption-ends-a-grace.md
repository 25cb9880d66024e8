# A close that does not resume its epoch ends a grace early

**Open.** It costs readings that were never confirmed. It was called a limit for a time, as the last paragraphs say.

**It was open.** Lost readings, which had not been confirmed. No status or count is wrong.

**Found by** the author of [the resumption](a-close-ends-a-long-first-grace.md), as what that leaves, and shown on real processes by its tester.

**How it showed.** With a first grace of 30 s, a member was banned. Readings of the 20 s before, which came with 10 s or more to spare, were `unknown` and then `late`. Without the ban all were saved.
And with graces of 0.5 and 10.5 s, all stations were restarted at once. For about 3 s, readings with up to 3 s of their last grace left were held, and then `late`.

**Cause.** Such a close seals every second up to the mark, and the next epoch begins after that. `leaveOpen` in internal/model/epoch resumes no epoch that has a banned or forgotten member, has stalled again since it was resumed, has a log whose mark is in the next epoch, or has a first grace under 1.5 s.

**Tried.** [A patch](../../experiments/resume-after-a-ban.patch) resumes the epoch after a ban, and does not fence it again for that one. The ban's test then passes. But the epoch stays open on two stations for a whole grace, and a second ban waits only 8 s.
That leaves one disk, and saved readings are in doubt for good (`TestTwoBansInALongFirstGraceLoseNoSavedReading`). It was not kept. Either the second ban would have to wait for up to 120 s, or another station would have to take the seat.

**Not tried.** With a short first grace, the seconds up to the next epoch would have to be resumed for their delayed readings alone.

**Test.** `TestABanDoesNotEndALongFirstGrace` and `TestAQuickRestartDoesNotShortenALaterGrace` in internal/station are expected to fail.

**Why it was called a limit.** `late` is then true, and a sender that keeps such readings needs a later grace. `TestAReadingWhoseLongFirstGraceABanHasEndedIsCalledLate` and `TestAQuickRestartShortensALaterGraceByThreeSecondsAtMost` hold that.

**Open again.** Both cases have a fix that is untried. `TestABanDoesNotEndALongFirstGrace` and `TestAQuickRestartDoesNotShortenALaterGrace` are back, and are expected to fail.
