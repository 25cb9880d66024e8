package quorum

import (
	"maps"
	"slices"
)

// A process that has been in Raft, and has not restarted, knows that its log is good. So a majority of such processes can begin a
// generation alone, unless another process has since committed under one of their names. That other process would have had to
// join, which takes all voters, or to vote in a generation, which takes another member of the majority. Either way, one member of
// the majority has then stopped vouching for the earlier process.

// A Stay is a process's present or last time in Raft. It is zero after a restart, and once the process has seen its disk go back.
type Stay struct {
	Generation uint64
	Voters     []string
	Runs       map[string]uint64 // by name, its own included: the runs for which it vouches
}

// stayRun returns the run of the process's present or last stay, or 0 if it has none.
func (s Status) stayRun() uint64 { return s.Stay.Runs[s.Name] }

// sure returns the members that were in Raft together in the latest stay, and that vouch for each other. It
// returns nil unless they are a majority of that stay's voters, and no later stay is known.
func sure(members []Status) (group []Status) {
	var stayed []Status
	for _, s := range members {
		switch {
		case s.stayRun() == 0:
		case len(stayed) == 0 || s.Stay.Generation > stayed[0].Stay.Generation:
			stayed = append(stayed[:0], s)
		case s.Stay.Generation == stayed[0].Stay.Generation:
			stayed = append(stayed, s)
		}
	}
	for _, s := range stayed {
		if !slices.ContainsFunc(stayed, func(other Status) bool { return other.Stay.Runs[s.Name] != s.stayRun() }) {
			group = append(group, s)
		}
	}
	if len(group) == 0 || len(group) < majority(group[0].Stay.Voters) {
		return nil
	}
	if best := bestLog(members); GenerationOf(best.Last.Term) > group[0].Stay.Generation && best.hasRun(nil) {
		return nil
	}
	return group
}

// A ballot names the processes whose votes a candidate will count, by the runs of their stays. For any other name it counts whoever votes.
type ballot map[string]uint64

func ballotOf(members []Status) ballot {
	b := ballot{}
	for _, s := range members {
		b[s.Name] = s.stayRun()
	}
	return b
}

func (b ballot) counts(voter Status) bool {
	return b[voter.Name] == 0 || b[voter.Name] == voter.stayRun()
}

// after returns the stay as it is once its process has voted for a candidate with a ballot. It no longer vouches for any process
// in whose place the candidate may count another.
func (s Stay) after(b ballot) Stay {
	s.Runs = maps.Clone(s.Runs)
	maps.DeleteFunc(s.Runs, func(name string, run uint64) bool { return b[name] != run })
	return s
}

// Left tells a member that has left Raft where its log ended in etcd's memory. It must precede Opened.
func (m *Member) Left(last Position) { m.reached = last }

// noteLog notes what the member's disk holds. If the log ends earlier than this process has seen it end, the disk has gone back,
// and the process is no longer sure of its log.
func (m *Member) noteLog(log Log) {
	if log.Last.Compare(m.reached) < 0 {
		m.own.Stay = Stay{}
	}
	m.own.Log, m.reached = log, log.Last
	m.learn(log.Membership)
}

// enter begins a stay. From then on the member admits only voters.
func (m *Member) enter() {
	holders, runs := map[string]Incarnation{}, map[string]uint64{}
	for name, holder := range m.own.Holders {
		if slices.Contains(m.own.Voters, name) {
			holders[name], runs[name] = holder, holder.Run
		}
	}
	m.own.Holders, m.own.Stay = holders, Stay{m.own.Generation, m.own.Voters, runs}
}
