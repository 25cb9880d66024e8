// Package quorum decides when one of three to five coordinators may take part in etcd's Raft group. It does no I/O and reads no
// clock: package etcd takes the steps, and a simulation tests the same decisions.
//
// Raft is safe only if no disk forgets. Here one disk may have been emptied or put back from a copy, and a member that starts
// cannot tell whether it is its own. So there is one rule: a member that starts must hear three voters of three or four, or four
// of five, itself included. Every commit is on a majority, so those voters include two of each commit's disks, and one of the two
// is good. There are two ways to get that disk's log.
//
// The member joins if all other voters are in Raft. It registers with them, which fences any earlier process with its name, and
// has each commit a write. The last one's log then holds every committed entry, and all that this member ever acknowledged to the
// present leader. No peer has stood for a later term, so this member has voted in none. It copies that log. One peer fewer would
// not do, since the member may have voted for the missing one.
//
// Otherwise the members begin a new generation of the log (election.go):
//
//  1. One stands for a generation above all that it knows of, and the others vote for it. Each saves its vote first, and from then
//     on takes no part in an earlier generation. A member that is still in Raft leaves when it sees that a peer has voted.
//  2. With the votes that the rule asks for, the most advanced of the voters' logs holds every committed entry.
//  3. The candidate takes that log, and ends it with an entry of the new generation, so that it outranks all older
//     logs. The voters copy it. They admit only each other to Raft, so a member that missed the vote has to join.
//
// If so many disks are empty or damaged that the rest are no majority, nothing begins, and the members raise an alarm.
//
// A majority that has not restarted needs nobody else to begin a generation (stay.go). That lets the leader change the set of
// voters (change.go), so that those who run can bear a restart. A set that has been replaced can never begin one (membership.go).
//
// # Words
//
//   - A vote and a candidate here belong to the election of a generation, and not to Raft's own elections.
//   - A stay is one unbroken time in Raft, and a run is the random id of one stay. A process has a new run each time that it
//     leaves Raft.
//   - A holder is the incarnation that a member admits to Raft under a peer's name.
//   - An electorate is a set of voters of which enough must take part in a new generation.
//   - A stranger is a peer whose log belongs to another cluster.
//   - A member is cramped if its disk may have no room for a copy of the log.
//   - An order is an operator's request to add, move or remove coordinators.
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

// An Incarnation is a member from when it enters the Raft group until it leaves. Run is a random id. Of two incarnations with the
// same name, the one with the higher Number holds the name.
type Incarnation struct{ Number, Run uint64 }

// A Status is what a member tells its peers.
type Status struct {
	Name        string
	Founders    []string // the coordinators that it was started with, itself included
	Run         uint64   // the id of its present or next stay in Raft
	EarlierRuns []uint64 // the ids of this process's earlier stays

	Generation uint64 // the highest generation that it has voted in, or has a log of
	Vote       uint64 // the run that it has voted for in that generation, if any
	Ballot     ballot // if it is a candidate: whose votes it will count
	Log
	Stay    Stay
	Ordered map[string]Place // an operator's changes, until a generation has carried them out

	// Holders are the incarnations that it admits to Raft. It has none until its log is safe to start from.
	Holders map[string]Incarnation

	Running     bool     // it is in Raft
	Leaderless  bool     // it is in Raft, and knows of no leader
	Waiting     bool     // it is out of Raft, and has nothing to do
	HearsEnough bool     // it is waiting, and enough peers answer it to vote for a generation
	Company     int      // while in Raft: how many peers it hears to be in Raft with it
	Cramped     bool     // its disk may lack the room for a copy of the log
	Hears       []string // the peers that answer it
}

func (s Status) lacksLog() bool { return s.Last == Position{} }

func (s Status) hears(other Status) bool { return slices.Contains(s.Hears, other.Name) }

// led reports whether the member is in Raft and knows of a leader.
func (s Status) led() bool { return s.Running && !s.Leaderless }

// stands reports whether the member is a candidate, which has voted for itself.
func (s Status) stands() bool { return s.Vote != 0 && s.Vote == s.Run }

// admits reports whether the member would accept the Raft requests of a peer's present run.
func (s Status) admits(peer Status) bool {
	return s.Generation == peer.Generation && peer.Run != 0 && s.Holders[peer.Name].Run == peer.Run
}
