# A stream stayed open and unread after a grace was added

Fixed before any release had it. Other.

**How it showed.** In an independent check of clients' records, `observed` was 1 in a second of which almost nothing was saved. With another group paused, a stream lost 2.5 s of a healthy group's punctual readings, none of them acknowledged.

**Cause.** A station [ends a stream](a-stale-station-named-too-early-a-grace.md) whose list of graces is too short. It stopped reading at once, but closed only after its last ack, which can take seconds. The sender could not tell.

**Fix.** Such a stream is closed at once.

**Cost.** Its batches that were under way get no ack, and must be sent again to learn their statuses. What was on the wire at that moment is not read.

**Test.** `TestAStreamWhoseListOfGracesIsOutdatedWaitsForNoSlowBatch` in internal/station/ingest.
