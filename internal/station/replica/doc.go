// Package replica hosts the replicated logs of which one station is a member.
//
// Consensus is etcd's Raft library, used without its clock. This package adds what lies around it.
//
// # Rounds
//
// The cost of replication is in wake-ups, messages and syncs, not in bytes. So everything for one
// peer goes in one message (peer.go), and everything for the disk in one batch of one shared log, which
// lingers briefly for the other groups' part of the round (saving.go). Entries serve as heartbeats and
// carry the commit index, so while rounds flow nothing else is sent, and followers apply one round late.
//
// # Disks that forget
//
// Raft assumes that a member remembers its votes and entries. A disk that was emptied, damaged or put
// back from a copy does not, and the last cannot be told from a good one. So every member starts
// mute, and learns from all of its fellows what it may have promised (recovery.go). A first start is
// no special case. This keeps every committed entry as long as, in each group, at most one member at a
// time has lost something and not yet caught up. The price is that a member cannot return while
// another is away: the group then waits until that one is back as well. If more was lost, the view
// shows it, and the members stay mute (loss.go).
//
// # One process for each member
//
// A process that was given up for dead may wake after another has taken its place. Each start therefore has a
// higher run number than the last, and recovery ends only when all the other voters have saved that number and
// refuse lower ones. The superseded process can then form no majority, and stops when a peer tells it (fencing.go).
//
// # Who leads, and who belongs
//
// Members stand for election in the view's order of preference (election.go). The leader watches its
// followers, passes the lead back to a preferred one that is well again (lead.go), and changes the roster
// step by step until it is what the view asks for (roster.go). The view only ever expresses a wish.
package replica
