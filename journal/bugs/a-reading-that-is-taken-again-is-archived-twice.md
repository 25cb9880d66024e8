# A reading that is taken again after a give-up can be in the archive twice

**Open.** The archive's files are wrong, after several faults and an operator's act. No answer is.

**How it shows.** In an independent check of clients' records, a pair reached only one merger and its senders, died, and was given up. The senders sent everything again. 1,000 of 2,320 saved readings were in the files twice, and to leave out the rows marked `may_repeat` dropped as many.

**Cause.** The merger archives the lost pair's frames, which no station has. The new writer cannot look a resend up in them, and rows name no vehicles. [The journal](../end-of-doubt.md#twice-in-the-archives-files) has the options that were weighed.

**What could mend it.** Neither is built.

- Take no resends across seconds in doubt, which would also let [found disks](found-disks-are-not-taken-back-after-a-resend.md) settle them.
- Have compaction drop each marked row that equals a row of the given-up seconds in every column. That is exact unless two vehicles report alike in one second and place, and it leaves the recent files as they are.

**Test.** `TestAReadingThatIsTakenAgainIsArchivedOnce` in internal/lab/sim is expected to fail.
