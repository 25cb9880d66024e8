// Package replica hosts the replicated logs of which one station is a member.
//
// Consensus is etcd's Raft library, used without its ticks. A Host holds all of a station's members, and a Group
// is one of them. A Group serves the state machine. Its parts own their state, and each calls only those below it:
//
//	rejoiner   compares logs with the other members, and starts Raft   rejoin.go
//	consensus  drives the Raft node                                    raft.go, campaign.go, lead.go
//	leader     the followers' progress, in one term                    leader.go
//	election   when to campaign, and for whom to vote                  election.go
//	recovery   when a member that has started may take part            recovery.go
//	member     what they all share: the log and its members            member.go
//
// # Rounds
//
// The cost of replication is in wake-ups, messages and syncs, not in bytes. So everything for one peer goes in one
// message (peer.go), and everything for the disk in one batch of one shared write-ahead log, which lingers briefly
// for the other groups' entries of the same round (store.go). Entries serve as heartbeats and carry the commit
// index, so followers apply up to a round late. Between rounds only one follower is sent heartbeats (leader.go).
//
// # Disks that lose data
//
// Raft assumes that a member remembers its votes and entries. A disk that was emptied, damaged or restored from a
// copy does not, and the last cannot be told from a good one. So every member, even at its first start, stays out
// of Raft until it has learnt from all the other voters what it may have promised. This keeps every committed entry
// as long as, in each group, at most one member at a time has lost data and not yet caught up. The price is that a
// member cannot return while another is away: the log then waits until that one is back as well, and is stopped so
// that a successor can take the later seconds (stop.go). If more was lost, the commit index in the view shows it,
// and the members do not start Raft.
//
// # One process for each member
//
// A process that was presumed dead may wake after another has taken its place. Each start therefore has a higher
// run number than the last, and recovery ends only when all the other voters have saved that number and refuse
// lower ones. The superseded process can then form no majority, and stops when a peer tells it so (fencing.go).
//
// # Leaders and members
//
// Members campaign in the view's order of preference. The leader transfers leadership back to a preferred member
// that is in sync again (transfer.go), or away from itself if its disk is stuck. It changes the membership one step at a time until it is what the view
// asks for. The view is only a request: the log decides who the members are.
package replica
