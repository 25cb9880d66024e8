# The seconds that a leap of all clocks skipped are answered as `empty`

**Open.** A misleading answer, after one fault of a time source that most nodes share.

**How it shows.** In an independent check of clients' records, all clocks were half an hour ahead for 40 s. Readings were then `unknown`, and their window was `empty` and `final`. It did have `observed` 0 and the doubt `unobserved`, and lacked no saved reading.

**Cause.** [Such a leap is followed.](clocks-that-leap-stop-the-saving.md) The skipped seconds are settled without readings, exactly as those of an outage are, and no frame or row tells the two apart.

**What could mend it.** The groups' rows would have to record a skipped span, and mergers, history and the archive treat it as missing. That is not built.

**Test.** `TestSecondsThatALeapOfAllClocksHasSkippedAreNotEmpty` in internal/lab/sim is expected to fail.
