package view

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// Inherited is a group's past under a version that replicated by Raft. It comes before the group's first epoch, and leaves the row together with
// that epoch. Its seconds have only a first grace, may have several frames each, and are in no chain. Package upgrade has the rest.
type Inherited struct {
	End     reading.Second   `cbor:",omitempty"` // the first second after it. While that is 0, the group has no epochs.
	Keepers []city.StationID // the stations that may have its frames or logs
	Logs    []OldLog         // oldest first
}

// An OldLog is one of a group's Raft logs.
type OldLog struct {
	Number uint32
	First  reading.Second
	End    reading.Second   `cbor:",omitempty"` // it saved nothing from here on. The newest log ends at Inherited.End.
	Voters []city.StationID // every station that may have been a voter

	Committed uint64         `cbor:",omitempty"` // an index that it is known to have committed
	Unused    bool           `cbor:",omitempty"` // it had not been allowed to save anything yet
	Handover  reading.Second `cbor:",omitempty"` // from here on a later log, or an epoch, has the group's own cells; 0 while unknown

	Chosen  *OldPosition `cbor:",omitempty"` // the end of the copy that counts, once all voters have been heard
	Settled bool         `cbor:",omitempty"` // two disks have that copy, and the choice is final

	// Sealed is a second that the log has sealed. Once the log is settled, Sealed and Begun are the chosen OldCopy's.
	Sealed, Begun reading.Second `cbor:",omitempty"`
}

// An OldPosition names an entry of an OldLog. Two copies that have the same position are equal up to it.
type OldPosition struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// Compare orders the ends of two copies, the more up to date one last.
func (p OldPosition) Compare(q OldPosition) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// An OldCopy is what a station has of an OldLog, with all its entries applied.
type OldCopy struct {
	Group  city.StationID
	Number uint32
	Last   OldPosition
	Voters []city.StationID `cbor:",omitempty"` // the stations that may lately have helped to commit
	Short  bool             `cbor:",omitempty"` // it is known to have lost entries

	Sealed, Used reading.Second   // the newest sealed second; and the newest second that is sealed or has a reading
	Begun        reading.Second   `cbor:",omitempty"` // it has the group's own cells from here on; 0 if never
	Borrowers    []city.StationID `cbor:",omitempty"` // the groups that have lately had slots of those cells
}

// Inherits reports whether a second is from before the group's upgrade.
func (g Group) Inherits(s reading.Second) bool {
	return g.Inherited != nil && (g.Inherited.End == 0 || s < g.Inherited.End)
}

// OldVoters returns the stations that may have an old log.
func (i *Inherited) OldVoters() (voters []city.StationID) {
	for _, log := range i.Logs {
		voters = append(voters, log.Voters...)
	}
	slices.Sort(voters)
	return slices.Compact(voters)
}

func (i *Inherited) keepers() []city.StationID {
	if i == nil {
		return nil
	}
	return i.Keepers
}

// ShowsAllLoans reports whether the group saved nothing in the borrowed slots that one of its frames lacks.
// That holds for a second's only frame. The further frames of an inherited second are all unobserved, and a log made them only
// for seconds that it had sealed, or before it had the group's cells.
func (g Group) ShowsAllLoans(f *frame.Frame) bool {
	return !g.Inherits(f.Second) || !f.Unobserved || slices.ContainsFunc(g.Inherited.Logs, func(log OldLog) bool {
		return log.Settled && log.Begun != 0 && max(log.Begun, log.Sealed+1) <= f.Second && f.Second < log.End
	})
}
