# Disks that were given up were not taken back, though nothing spoke against it

Fixed. Lost data, after an operator's mistake. [The rest is open.](found-disks-are-not-taken-back-after-a-resend.md)

**How it showed.** In an independent check of clients' records, a pair with the only copies of 480 saved readings died, and was forgotten. Both came back whole, and those seconds stayed `incomplete`.

**Cause.** An epoch that is [given up](../end-of-doubt.md) can never be closed, since a resend may have been saved a second time. The coordinators took that step at the operator's word, whether or not any reading needed it.
Several messages and pages also advised `forget` for an absent station without a word of its disk.

**Fix.** A writer reports the seconds in doubt that hold up a reading, and only those are given up. Until then a disk that returns settles them. Every advice to forget a station now says that its disk must be lost.

**Cost.** The first resend after the operator's word may be `unknown` once more. One field in a writer's report.

**Test.** `TestDisksThatWereGivenUpAreTakenBackIfNoReadingWasSentAgain` in internal/lab/sim.
