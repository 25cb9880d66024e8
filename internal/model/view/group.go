package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Group is the stations that should keep one station's log. Its leader changes the log's actual membership to match,
// one member at a time.
type Group struct {
	Members        []city.StationID // in order of preference as leader
	InitialMembers []city.StationID // the members with which this epoch began
	Absent         []city.StationID `cbor:",omitempty"` // the initial member that was away, and so was no voter at first
	Leaving        []city.StationID `cbor:",omitempty"` // former members that may still be in the log's actual membership

	// Epochs are set where groups replicate as pairs. They are in order, and reach back for the retention. Members then has the
	// stations that keep the group's frames, InitialMembers those that usually do, and Leaving the others in epochs that are not closed.
	// Of the fields below, only First, Destinations and Watchers are used.
	//
	// The first has no members, and stands for the seconds until stations began one. An open epoch's Record here is not the newest.
	Epochs []epoch.Epoch `cbor:",omitempty"`
	Masks  Masks         `cbor:",omitzero"`

	Inherited *Inherited `cbor:",omitempty"` // nil unless the group has lately been upgraded

	// Unfenced members were started in another place than before, and have not voted since.
	// Their earlier processes may still be running.
	Unfenced []city.StationID `cbor:",omitempty"`
	// Emptied are those of them that were started with an empty folder.
	Emptied []city.StationID `cbor:",omitempty"`
	// Moved are those of them whose machine, host or folder has changed. Their folders may be copies.
	Moved []city.StationID `cbor:",omitempty"`
	// Rebooted members were started in their former place after a boot, and have not voted since. Their machines may be copies.
	Rebooted []city.StationID `cbor:",omitempty"`
	// Unconfirmed grantors have joined, moved or been forgotten, and some member may not know that.
	Unconfirmed []city.StationID `cbor:",omitempty"`
	// RebootedGrantors are other stations whose machines have booted again, or are copies, since all members were last in touch.
	RebootedGrantors []city.StationID `cbor:",omitempty"`
	// Destinations are the groups to which any plan has ever transferred slots of this group's cells.
	Destinations []city.StationID `cbor:",omitempty"`
	// Formers are the stations that had a part in one of the group's logs, and are no longer named for any. They may still have its frames.
	Formers []city.StationID `cbor:",omitempty"`
	// Departures has one for each station that has had a part in the group, and has no vote in any of its logs.
	Departures []Departure `cbor:",omitempty"`
	// Watchers are stations with partial views that need this row, although it does not otherwise name them: mostly former members.
	Watchers []city.StationID `cbor:",omitempty"`

	// A log that cannot go on is followed by a new epoch, which has a new log and is responsible for the seconds from First on.
	// A group's first epoch is 0. A later one is numbered by its first second, counted from the cluster's.
	Epoch uint32
	First reading.Second

	// Committed is an index that this epoch's log is known to have committed. If no member has reached it, the group has
	// lost data.
	Committed uint64 `cbor:",omitempty"`
	// Sealed is a second that was once the newest that this epoch's log had sealed. It is recorded with Committed.
	Sealed reading.Second `cbor:",omitempty"`
	// Term is that of the entry at Committed, or 0 if it is not known.
	Term uint64 `cbor:",omitempty"`
	// Void are seconds that the group sealed a second time, after its disks had lost them or its log had forked. Their frames count for nothing.
	Void []Span `cbor:",omitempty"`
	// Jumps are those that may follow a loss, in any of the group's logs. A witness may be silent until that log is gone.
	Jumps []LogJump `cbor:",omitempty"`
	// ForkReports has the latest of each station. Two may show a fork, and may have reached different leaders.
	ForkReports []ForkReport `cbor:",omitempty"`
	// DroppedLogs are the latest, oldest first, for reports that come later.
	DroppedLogs []DroppedLog `cbor:",omitempty"`
	// Bootstrapping is true until Committed is first recorded. The log saves no readings until then, because nobody could
	// tell if they were lost.
	Bootstrapping bool `cbor:",omitempty"`

	// LostAt is the first second after the newest log that was given up, or 0.
	LostAt reading.Second `cbor:",omitempty"`

	// Stopping asks the members to take no more part in this log, so that a successor can be started.
	Stopping bool `cbor:",omitempty"`
	// GivenUp says that an operator has replaced this log. The next epoch begins once nobody can have a lease on it.
	GivenUp bool `cbor:",omitempty"`
	// Forced says that too few grantors were up to end the leases, and that an operator has vouched that the lost members have stopped.
	Forced bool `cbor:",omitempty"`
	// Vouched are the earlier logs that were taken to have stopped on the word of an operator or of grantors, and not of their members.
	// So are those that were lost, and predecessors that are known to have gone on beyond their end.
	Vouched []VouchedLog `cbor:",omitempty"`
	// Unsettled are the last few predecessors that were dropped before they had settled. An absent member may yet show that one went on.
	Unsettled []VouchedLog `cbor:",omitempty"`
	// Predecessors are the stopped logs that have yet to settle their last seconds, oldest first.
	Predecessors []Group `cbor:",omitempty"`
	// End is set only in a predecessor. It is the First of its successor.
	End reading.Second `cbor:",omitempty"`
	// Handover is the second from which a later log owns the group's cells. It is set in a predecessor once it is known.
	// It is later than End if the successor had to wait for a destination.
	Handover reading.Second `cbor:",omitempty"`
	// NoDestinations is set in a predecessor if the group had none when that ended. Those of later logs have had no slots in its seconds.
	NoDestinations bool `cbor:",omitempty"`
}

// A VouchedLog may have gone on beyond a cut, if that word was wrong.
type VouchedLog struct {
	Epoch  uint32
	Voters []city.StationID
	End    reading.Second // the first second of the next log
	// RanThrough is the last second that it may have used, once it is found to have gone on.
	RanThrough reading.Second `cbor:",omitempty"`
}

// EndedLogs returns the logs that may turn out to have used seconds of a later one, each once.
func (g Group) EndedLogs() []VouchedLog {
	stopped := slices.Clone(g.Unsettled)
	for _, p := range g.Predecessors {
		stopped = append(stopped, p.Ended())
	}
	return append(slices.DeleteFunc(stopped, func(log VouchedLog) bool { return g.IsVouched(log.Epoch) }), g.Vouched...)
}

// Ended returns what is to be remembered of a predecessor.
func (g Group) Ended() VouchedLog {
	return VouchedLog{Epoch: g.Epoch, Voters: slices.Concat(g.Members, g.Leaving), End: g.End}
}

// IsVouched reports whether Vouched has the log of an epoch.
func (g Group) IsVouched(epoch uint32) bool {
	return slices.ContainsFunc(g.Vouched, func(log VouchedLog) bool { return log.Epoch == epoch })
}

// Disputed reports whether two logs may have saved readings of a second. The frames of neither then have them all. Nor do those of a void second, and a masked one is treated alike.
func (g Group) Disputed(s reading.Second) bool {
	return g.IsVoid(s) || g.Masks.Has(s) || slices.ContainsFunc(g.Vouched, func(log VouchedLog) bool { return log.End <= s && s <= log.RanThrough })
}

// DisputedSeconds counts the seconds of each dispute, and the changes of masks. It never falls, so of two rows the one with more knows more.
func (g Group) DisputedSeconds() (n reading.Second) {
	for _, log := range g.Vouched {
		n += max(0, log.RanThrough+1-log.End)
	}
	for _, void := range g.Void {
		n += void.Through + 1 - void.From
	}
	return n + reading.Second(g.Masks.Changes)
}

// A Span is the seconds From to Through inclusive.
type Span struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
}

// IsVoid reports whether the group sealed a second again after its disks had lost it.
func (g Group) IsVoid(s reading.Second) bool {
	return slices.ContainsFunc(g.Void, func(void Span) bool { return void.From <= s && s <= void.Through })
}

// InitialVoters returns the membership with which the log began.
func (g Group) InitialVoters() []city.StationID {
	voters := slices.DeleteFunc(slices.Clone(g.InitialMembers), func(s city.StationID) bool { return slices.Contains(g.Absent, s) })
	slices.Sort(voters)
	return voters
}

// MayVote reports whether a station may be in the log's actual membership.
func (g Group) MayVote(s city.StationID) bool {
	return slices.Contains(g.Members, s) || slices.Contains(g.Leaving, s)
}

// MayVoteIn reports whether a station may vote in the current log, or in the predecessor that has an epoch.
func (g Group) MayVoteIn(epoch uint32, s city.StationID) bool {
	log, _ := g.Log(epoch)
	return g.MayVote(s) || log.MayVote(s)
}

// Voters returns the stations that may vote in any of the group's logs. Some are repeated.
func (g Group) Voters() (voters []city.StationID) {
	for log := range g.Logs {
		voters = slices.Concat(voters, log.Members, log.Leaving)
	}
	return voters
}

// HasChangedMembers reports whether any station but the present members has had a part in the group.
func (g Group) HasChangedMembers() bool {
	return slices.ContainsFunc(slices.Concat(g.Stations(), g.Formers), func(s city.StationID) bool { return !slices.Contains(g.Members, s) })
}

// MayRunTwice reports whether an earlier process of a station may still be taking part in the log.
func (g Group) MayRunTwice(s city.StationID) bool {
	return slices.Contains(g.Unfenced, s) || slices.Contains(g.Rebooted, s)
}

// AwaitsLeases reports whether the log is to end, and can be shown to have stopped only by the end of its leases.
func (g Group) AwaitsLeases() bool { return g.GivenUp || g.Stopping && len(g.Rebooted) > 0 }

// Stations returns the stations that have a part in any of the group's logs. Some are repeated.
func (g Group) Stations() []city.StationID {
	stations := slices.Concat(g.Members, g.InitialMembers, g.Leaving, g.epochStations(), g.Inherited.keepers())
	for _, p := range g.Predecessors {
		stations = append(stations, p.Stations()...)
	}
	return stations
}

// FormersAfter returns the Formers of a row that replaces an older one.
func (g Group) FormersAfter(old Group) []city.StationID {
	named := g.Stations()
	formers := slices.DeleteFunc(slices.Concat(g.Formers, old.Formers, old.Stations()), func(s city.StationID) bool { return slices.Contains(named, s) })
	return slices.Compact(slices.Sorted(slices.Values(formers)))
}

// A Departure says that a station which has left a group has no true frame of a second after Last.
type Departure struct {
	_       struct{} `cbor:",toarray"`
	Station city.StationID
	Last    reading.Second
}

// DeparturesAt returns the Departures of a row that is written in a second. It leaves a margin for clocks that differ.
func (g Group) DeparturesAt(second reading.Second) (departures []Departure) {
	const margin = 60
	voters := g.Voters()
	for _, s := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.Stations(), g.Formers)))) {
		if slices.Contains(voters, s) {
			continue
		}
		last, known := g.LastSecondOf(s.Name())
		if !known {
			last = max(second, g.First, g.Sealed) + margin
		}
		departures = append(departures, Departure{Station: s, Last: last})
	}
	return departures
}

// LastSecondOf returns the last second of which a station can have a true frame, if the row has its departure.
func (g Group) LastSecondOf(name string) (_ reading.Second, left bool) {
	for _, d := range g.Departures {
		if d.Station.Name() == name {
			return d.Last, true
		}
	}
	return 0, false
}

// Recipients returns the stations that must be sent the row. Some are repeated.
func (g Group) Recipients() []city.StationID { return append(g.Stations(), g.Watchers...) }

// Logs yields the group's predecessors, and then its current log.
func (g Group) Logs(yield func(Group) bool) {
	for _, p := range g.Predecessors {
		if !yield(p) {
			return
		}
	}
	yield(g)
}

// Log returns the current log or the predecessor that has an epoch.
func (g Group) Log(epoch uint32) (Group, bool) {
	for log := range g.Logs {
		if log.Epoch == epoch {
			return log, true
		}
	}
	return Group{}, false
}

// Successor returns the log that began where a predecessor ends, if the row still has it.
func (g Group) Successor(predecessor Group) (Group, bool) {
	for log := range g.Logs {
		if log.First == predecessor.End {
			return log, true
		}
	}
	return Group{}, false
}

// HasDropped reports whether an epoch is over, and its log no longer needed.
func (g Group) HasDropped(epoch uint32) bool {
	_, kept := g.Log(epoch)
	return epoch < g.Epoch && !kept
}

// A ForkReport is what a superseded process has said of a log that it ran, or a member that has found a fork as it started.
type ForkReport struct {
	Station city.StationID
	Epoch   uint32
	Own     Span           // the seconds that the present members may lack
	Limit   reading.Second // the last that any log could have used when the report came
	Last    SavedTerm      // its latest

	// Compared says that the present members have looked for Last in their log, and Forked that it is not there.
	Compared, Forked bool
}

// These bound what a row keeps of dropped logs, which it does for good.
const (
	MaxDroppedLogs  = 8
	MaxDroppedTerms = 16 // of each
)

// A DroppedLog is what remains of a log to compare with.
type DroppedLog struct {
	Epoch uint32
	Terms []SavedTerm
}

// DroppedAFork reports whether a station's copy of a dropped log, which ends with last, may be one side of a fork.
// That takes more than one other station's word: most members lacked last when they closed the log, or two have reported a fork of it.
func (g Group) DroppedAFork(epoch uint32, s city.StationID, last SavedTerm) bool {
	for _, d := range g.DroppedLogs {
		if d.Epoch == epoch && len(d.Terms) > 0 && d.Terms[0].Term <= last.Term {
			return !HaveSaved(d.Terms, last)
		}
	}
	others := slices.DeleteFunc(slices.Clone(g.ForkReports), func(r ForkReport) bool { return r.Epoch != epoch || r.Station == s || !r.Forked })
	return g.HasDropped(epoch) && len(others) > 1
}

// A SavedTerm is a term in which a log has saved readings. Each side of a fork may begin a term of the same number, so it has a digest too.
type SavedTerm struct {
	_       struct{} `cbor:",toarray"`
	Term    uint64
	Digest  uint64 // of its first entry with readings, or 0 if that is not known
	Through uint64 // the index of its last such entry
}

// Includes reports whether a log with t has every reading of a log that ends with other.
func (t SavedTerm) Includes(other SavedTerm) bool {
	return t.Term == other.Term && t.Through >= other.Through && (t.Digest == other.Digest || t.Digest == 0 || other.Digest == 0)
}

// HaveSaved reports whether a log with some terms is known to have every reading of a log that ends with last.
func HaveSaved(terms []SavedTerm, last SavedTerm) bool {
	return slices.ContainsFunc(terms, func(t SavedTerm) bool { return t.Includes(last) })
}
