// Package pair replicates a group's seconds on two of an epoch's three processes. The protocol is in docs/replication.md,
// and the coordinator's duties are in package epoch.
//
// A [Host] is a station's part in all its epochs, and a [Member] its part in one. They are handed the time and their
// messages, and reach the disk only through [node.Env.Background].
//
// # The log
//
// Each second of an epoch is a list of entries, which this package never looks into. The writer appends to any second
// after [Member.Closed] and up to [Member.Mark]. An entry is durable once both of the pair have synced it. A durable
// entry stays in its second, after the entries that came before it, through every switch and close. One that is not yet
// durable may stay or go. The writer seals the seconds in order, each with a digest, and a seal is final once the backup
// has it. An epoch has no second in common with another of its group.
//
// # What the pair does
//
//   - It keeps the mark ahead of the clock and within the ceilings, and asks for notes when it needs them.
//   - It sends, syncs and resends entries and seals, within quotas, and keeps them on disk until they are cut.
//   - It notices a dead or slow partner or disk, and switches to the spare.
//   - It ends an epoch whose row says Ending, and tells the next to begin.
//   - It stops when its row says Fenced, gives evidence from memory or disk, and makes the copy for a close.
//     If the close resumes the epoch, it goes on from that copy.
//   - It keeps the id of its folder, and estimates the cluster's time.
//
// # What the station must do
//
//   - Pass on every row that names the station, every [wire.Grant], [wire.Pair] and lost connection. Call [Host.Round]
//     at the start of each round's commit. After any calls, look at the members, and last of all call [Host.Advance]. Put [Host.Status] in heartbeats.
//   - Make a digest depend only on the second's entries and the row: the same in [Member.Seal] as from [Config.Digest],
//     on any member and at any time. A second with no entries has a digest too.
//   - Say "saved", or tell a borrower of a loan, only once [Member.Durable] has reached the entry's index. For an entry that
//     an earlier writer appended, that is once Durable is not 0. An index holds only while the member is the writer, or
//     is the proposer that then becomes the writer of the very next term.
//   - Append a loan to each second that it covers, and only to one that has no reading of those slots.
//   - Say "late", and call a frame final, only for a second up to [Member.Sealed]. Between that and Closed, wait.
//   - When it becomes the writer, take up the open seconds from [Member.Entries].
//   - Get each sealed second's frame into two archives. If the writer is gone, or the epoch was closed, it is rebuilt from
//     [Member.Read] by whoever has the entries. That may be a member that has since left the pair, and so lacks the seal.
//     Such a member's entries may also be the wrong ones, so a rebuilt frame counts only if it has the sealed digest.
//     So the digest must tell apart any entries of two terms that mean something different.
//   - Call [Member.Cut] on every member, for seconds that are past the resend horizon and in two archives, or past the
//     retention. Call [Host.Drop] for a log whose group no longer has a row.
//
// # Words
//
// Besides the words of docs/replication.md, this package uses these:
//   - An epoch's row is the coordinators' description of it, an [epoch.Epoch]. A grant is their message that raises its ceilings.
//   - A second is closed once the writer has made its seal, and sealed, or final, once the backup has that seal too. An epoch is
//     closed once the coordinators have settled its last second.
//   - A batch is one step of the log: the entries, mark and end that are sent and synced together. An index counts batches, and a
//     position is a term and an index.
//   - A link is the head of the hash chain of an epoch's digests, as of one second.
//   - A proposal is a member's request that the spare become its backup in the next term. It carries the member's whole log.
//   - The closing commit is the one in which writers log the readings that have missed their second's last round.
//   - A leap is a sudden step ahead of a station's wall clock. A station ignores a leap that no trustworthy clock confirms
//     (clustertime.Leap).
//   - The stations' time is the coordinators' estimate of the time on the stations' clocks.
package pair
