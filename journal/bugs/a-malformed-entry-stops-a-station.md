# A stolen member could stop an honest station with a malformed log entry

Fixed. Security.

**How it showed.** In the simulation, during [work on `replace-group`](replace-group-gives-up-the-last-seconds.md). An independent review then showed it in a healthy cluster: a stolen leader sent its followers an entry of no known kind, and an honest station stopped, in both seeds that were tried.
That station also left its other groups, in which the thief had no part. A snapshot did the same, and so did batches that were well formed but needed another dictionary of vehicles.

**Cause.** A follower stored entries and snapshots without reading them. One that the ledger cannot apply is taken for damage, or for the work of a newer version, and the whole station stops rather than skip it.

**Fix.** The ledger checks whatever a peer sends before it is stored, in an append, a snapshot or a chunk. It checks batches against the entries that will really precede them, and refuses more than 16 MiB of them in one entry.
What is refused is not acknowledged, so to Raft the message was lost, and no reading is called saved on the strength of it. The member logs the sender, and `/healthz` names it. Once the thief is gone, the other two elect a leader.
What a station finds on its own disk and cannot apply still stops it: that is damage, a newer version's, or from before this fix. Empty its folder then.

Three more ways were found by reading:

- A chunk replaced entries that were already committed, if their terms were the same. Those now stay.
- A lookup could ask for entries just after a peer's snapshot had replaced them, and panicked. It is now told that they cannot be read.
- A thief can bring a log to the last term. The honest members then dropped each other's whole messages, with their other logs' entries. They now drop only that part.

Random forgeries found nothing more, in 500 runs of the simulation and 2,000 of a single member with restarts. None made the Raft library panic.

Still open: entries that can be applied are believed, and nothing bounds how much of them a member holds. A thief can so fill another member's memory or disk, which stops that station, and may again when it starts.
Readings of a second that is far ahead are never freed, and 80 kB of entries hold 31 MB of them. Two limits were tried, and each stopped an honest log.
To [refuse such a second by the clock](a-stolen-member-sealed-far-ahead.md) did so when some clocks were wrong. To refuse more than 16 MiB of open readings stopped the thief, and also a whole city's readings of one second in one group, with their seal behind them.
No larger figure is safe by itself: a leader goes on taking readings while its seals wait for a majority's clocks.
Left to try: a leader that sheds readings below such a limit. That would still not bound the entries that a thief leaves uncommitted, or the disk.

Also open: a thief can give the other two different batches in one place. One of them may then refuse the other's later entries for good, and the group needs `replace-group`. That happened in 22 of 30 seeds.
Such entries used to stop the station. No cure has been tried. Raft takes entries of one term and index to be equal, so the members would have to compare digests, and could not tell whose was true.

**Cost.** A follower reads each entry of batches up to three times, and makes records only once. A log waits while its leader sends what the others refuse.
No format has changed.

**Test.** In internal/lab/sim, `TestAStolenMemberCannotStopAStationWithAMalformedEntry`, `TestAGroupRecoversFromAStolenLeaderWhoseEntriesCannotBeApplied` and `TestNoStationStopsWhateverAStolenMemberSendsInItsLogs`.
The others are in `check_test.go` of internal/station/replica and internal/station/ledger. In the latter, `TestAStolenLeaderCannotFillAMembersMemoryWithReadings` was expected to fail, and `TestAMemberTakesAWholeCitysReadingsOfOneSecond` fails with the limit on open readings.
`TestAGroupRecoversFromAStolenLeaderThatSendsTwoVersionsOfAnEntry` in internal/lab/sim was expected to fail too. `TestFollowersTakeTheLargestEntriesThatALeaderMakes` is in internal/station/proposer.

**Closed** by [pairs](../../docs/replication.md). A backup keeps entries unread, within a quota, and each goes to one backup. `TestAGroupRecoversOnceAStolenWriterThatSendsNonsenseIsGone` shows that. [What became of the earlier tests](../ported-tests.md).
