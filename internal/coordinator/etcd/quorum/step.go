package quorum

import (
	"maps"
	"slices"
)

// An Action is a kind of step.
type Action int

// The actions. After any action from SaveVote to Start, the caller must call Member.Done. After Leave it must call Member.Left and Member.Opened.
const (
	Wait       Action = iota
	Alarm             // wait too, and tell the operator: too many disks are bad
	SaveVote          // save Generation on the disk
	Begin             // take the log of From, which ends at Last, and append the first entry of Generation
	Copy              // take the log of From, which is of Generation
	Join              // register with all other Holders, check their replies with Registered, have each commit a write, and take the log of the last
	Start             // enter Raft
	Leave             // leave Raft, and inspect the disk
	Superseded        // stop, for another process has the member's name
)

// A Step is what a member is to do next.
type Step struct {
	Action
	Generation uint64
	From       string // a peer, or the member itself
	Last       Position
	Holders    map[string]Incarnation // the incarnations that the member admits afterwards
	Membership Membership             // for Begin: the new generation's membership

	vote   uint64
	ballot ballot
}

// Peers returns the names of the Holders other than own, sorted.
func (s Step) Peers(own string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Holders)), func(name string) bool { return name == own })
}

// Registered reports whether a peer's reply to the registration of a Join shows that it admits the same incarnations.
func (s Step) Registered(peer Status) bool {
	return peer.Running && peer.Generation == s.Generation && maps.Equal(peer.Holders, s.Holders)
}

// Accepts reports whether a copied log, given by its last entry and its term, is the log that
// the step meant. The source may have moved on since it sent its status.
func (s Step) Accepts(last Position, term uint64) bool {
	if s.Action == Begin {
		return last == s.Last && GenerationOf(term) < s.Generation
	}
	return GenerationOf(last.Term) == s.Generation && GenerationOf(term) == s.Generation
}
