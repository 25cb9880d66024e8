// Package upgrade and its subpackages open what earlier releases stored.
//
//	written by     what                                          opened by
//	before 0.8.0   the coordinators' rows about Raft logs        this package, on coordinators
//	before 0.8.0   the Raft logs                                 oldlog, on stations
//	up to 0.9.0    the frames and arrivals of later graces       ladder, on stations and mergers
//	up to 0.9.0    alerts, deleted queries and adopted history   format8, on all nodes but stations
//
// Another package may import these only in a file named olddata.go, which also has the steps that need that package's private state.
// So those files and this folder are what goes when a release need no longer be opened.
//
// # From Raft
//
// The releases that wrote the folder formats 1 to 6 replicated by Raft. Their frames stay where they are. But each group's last readings are only in its Raft logs, and one disk's copy may lack
// committed entries, or have some that were not. So the old logs are closed much as an epoch is:
//
//  1. A group's old row becomes a [view.Inherited] with no epochs (rows.go).
//  2. Each station makes the frames of the entries that it knows to be committed, and reports how far its copies go (package oldlog).
//  3. Once all but one of the voters have reported, no old process can commit any more. The coordinator then ends the old logs after
//     every second that they or their borrowers can have used, and the group's epochs begin there (settle.go).
//  4. Once all have, it chooses the copy with the highest term and index, as an election would. When two disks have that copy,
//     the log is settled, and its end moves back to where the cluster was stopped (stop.go). Its stations apply the remaining entries,
//     and seal the seconds up to the end as unobserved.
//
// Until then those seconds have no frames, and so are incomplete. Each decision is committed before anyone acts on it, and no copy is changed,
// so any node may stop at any time. journal/upgrading-from-raft.md has the alternatives.
//
// # Words
//
//   - A row is an entry in the coordinators' store, such as a group's or the cluster's.
//   - An old log is one of a group's Raft logs. A group may have had several in turn. A copy is what one station's disk has of a log.
//   - A voter is a station that may have voted in a log. A keeper is any station that may have the group's old logs or frames.
//   - A log is stopped once its old processes cannot commit. It is settled once the copy that counts is chosen and on two disks.
//   - A log's handover is the second from which a later log, or an epoch, has the group's own cells.
package upgrade
