// Package quorum decides when one of three to five coordinators may take part in etcd's Raft group.
// It does no I/O and reads no clock: package etcd takes the steps, and a simulation tests the same decisions.
//
// Raft is safe only if no disk forgets. Here one may have been emptied or put back from a copy, and a member that starts cannot tell.
// So there is one rule: a member that starts hears three voters of three or four, or four of five, itself included. Every commit is on a majority,
// so those include two of its disks, and one is good. There are two ways to get that disk's log.
//
// It joins if all other voters are in Raft. It registers with them, which fences any earlier process with its name, and has each commit a write.
// The last one's log then holds every committed entry, and all that this member ever acknowledged to the present leader.
// No peer has stood for a later term, so this member has voted in none. It copies that log. One peer fewer would not do, since it may have voted for that one.
//
// Otherwise the members begin a new generation of the log (election.go):
//
//  1. One stands for a generation above all that it knows of, and the others vote for it. Each saves its vote first, and from then
//     on takes no part in an earlier generation. A member that is still in Raft leaves when it sees that a peer has voted.
//  2. With that many votes, the most advanced of their logs holds every committed entry.
//  3. The candidate takes that log, and ends it with an entry of the new generation, so that it outranks all older
//     logs. The voters copy it. They admit only each other to Raft, so a member that missed the vote has to join.
//
// If so many disks are empty or damaged that the rest are no majority, nothing begins, and the members raise an alarm.
//
// A majority that has not restarted needs nobody else to begin a generation (stay.go). That lets the leader change the set of voters (change.go),
// so that those who run can bear a restart. A set that has been replaced can never begin one (membership.go).
package quorum

import (
	"cmp"
	"slices"
)

// generationShift places the generation in the upper half of Raft's term, and of an incarnation's number.
const generationShift = 32

// FirstTerm is the Raft term of the entry that begins a generation.
func FirstTerm(generation uint64) uint64 { return generation << generationShift }

// GenerationOf returns the generation to which a Raft term belongs.
func GenerationOf(term uint64) uint64 { return term >> generationShift }

// A Position is the term and index of a log's last entry. It is zero for an empty or damaged disk.
type Position struct{ Term, Index uint64 }

// Compare orders positions, the more advanced one last.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A Log describes what a member that is out of Raft has on its disk.
type Log struct {
	Last   Position
	Damage string // why its files cannot be used
	Founding
	Membership `json:"Membership"`
}

// An Incarnation is a member from when it enters the Raft group until it leaves. Run is a random id. Of two with the same name, the higher Number holds it.
type Incarnation struct{ Number, Run uint64 }

// A Status is what a member tells its peers.
type Status struct {
	Name        string
	Founders    []string // the coordinators that it was started with, itself included
	Run         uint64   // of its present or next stay in Raft
	EarlierRuns []uint64 // of this process

	Generation uint64 // the highest that it has voted in, or has a log of
	Vote       uint64 // the run that it has voted for in that generation, if any
	Ballot     ballot // of a candidate
	Log
	Stay    Stay
	Ordered map[string]Place // by an operator, until a generation has begun

	// Holders are the incarnations that it admits to Raft. It has none until its log is safe to start from.
	Holders map[string]Incarnation

	Running     bool     // it is in Raft
	Leaderless  bool     // and knows of no leader
	Waiting     bool     // it is out of Raft, and has nothing to do
	HearsEnough bool     // it is waiting, and enough peers answer it to vote for a generation
	Company     int      // while in Raft: how many peers it hears to be in Raft with it
	Cramped     bool     // its disk may lack the room for a copy of the log
	Hears       []string // the peers that answer it
}

func (s Status) lacksLog() bool { return s.Last == Position{} }

func (s Status) hears(other Status) bool { return slices.Contains(s.Hears, other.Name) }

func (s Status) led() bool { return s.Running && !s.Leaderless }

func (s Status) stands() bool { return s.Vote != 0 && s.Vote == s.Run }

func (s Status) admits(peer Status) bool {
	return s.Generation == peer.Generation && peer.Run != 0 && s.Holders[peer.Name].Run == peer.Run
}
