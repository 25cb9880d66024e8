// Package epoch holds what stations and coordinators say to each other about replication, and the coordinator's two decisions on which
// safety rests: [Open] and [Epoch.Close]. The protocol is in docs/replication.md.
//
// A group's seconds are divided among epochs. Each is a row in the coordinators' store, which names the processes that may act in it. The
// coordinator's duties are these:
//
//   - An epoch's stations never change, nor its members unless [Epoch.Close] resumes it, and its number is never used again. Members are on
//     different stations, and there are three unless only two run. Together never changes, and is not the first pair.
//   - It commits one pair of [Ceilings] for the cluster, and sends a [Grant] only for an epoch that is not frozen at the revision at which
//     those were committed. Freezing writes the newest committed ceilings into the row.
//   - An epoch's First and End come only from [Open] and [Epoch.Advance], and its Copy and Closed only from [Epoch.Close] and
//     [Epoch.Advance]. Each is committed on condition that the group's rows are still those that were passed in.
//   - It passes on only reports whose station is the authenticated sender, and none from a banned station.
//
// When to hand over, freeze or fence, and which processes to name, are matters of speed alone.
//
// # Words
//
//   - A member is the process that the row names for a seat. A pair is the two members that are writer and backup in one term.
//   - A note is a second that a member has synced to its disk. The mark passes the short ceiling only as far as all members have noted.
//   - A frozen epoch gets no higher ceilings. A fenced one is also asked to stop for good, and is in doubt until it is closed.
//   - Evidence is a station's reply to a fence: how far its log goes. It is live if it comes from the member's own memory, and otherwise
//     from a disk, which may be an old copy. It is whole once it must include every acknowledged entry.
//   - The stations' time is the time by the stations' clocks, as far as the coordinator knows it.
package epoch

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
)

// Times in milliseconds, which stations and coordinators must agree on.
const (
	// MarkLeadMS is how far ahead of its clock a writer keeps the mark.
	MarkLeadMS = 3000
	// MaxLeadMS is how far ahead of its clock a member accepts a mark or a note.
	MaxLeadMS = 4000
	// ShortCeilingMS is how far ahead of the stations' time the short ceiling is committed, and CeilingPeriodMS how often.
	ShortCeilingMS  = 15000
	CeilingPeriodMS = 3000
	// RecordPeriod divides the seconds at which members report their chain, so that two reports can be compared.
	RecordPeriod = 5
)

// Copies is on how many disks each entry is kept, and so the fewest members that an epoch has.
const Copies = 2

// An ID names an epoch. A group's epochs are numbered in rising order.
type ID struct {
	Group  city.StationID
	Number uint32
}

func (id ID) String() string { return fmt.Sprintf("%d/%d", id.Group, id.Number) }

// A Process is one run of a station. A station that restarts is another process, and has no vote in earlier epochs.
type Process struct {
	Station city.StationID
	Run     uint64
	Machine machine.ID
	Folder  uint64 // the id of its log's folder
}

// Succeeds judges p, a later process of the same station as earlier. fate is what p has found out about that process. ended says that
// earlier can sync nothing more, and disk that p has its folder, so that p's log is evidence of what earlier wrote.
func (p Process) Succeeds(earlier Process, fate machine.Fate) (ended, disk bool) {
	sameFolder := p.Folder == earlier.Folder
	// Only 0.8.0 ran stations without a hardware id, and an upgrade from it stops all nodes.
	upgraded := earlier.Machine.Hardware == 0 && sameFolder && p.Machine.AnotherBoot(earlier.Machine)
	// A snapshot may have been given the volume's id. If it is marked as restored, it has another folder.
	moved := sameFolder && p.Machine.HasVolumeOf(earlier.Machine)
	if upgraded || moved || fate == machine.Left || p.Machine.ProvesEnded(earlier.Machine) {
		return true, sameFolder
	}
	return fate == machine.Gone, false
}

// A Version says how the frames of an epoch are made. It is 0 in an epoch that 0.9.0 or an earlier release began.
type Version uint8

const (
	// Sparse is the Version whose frames leave out the shares of empty cells, and whose readings have cohorts.
	Sparse Version = 1
	// Lagged is the Version whose frames say which earlier seconds an outage or a silence may have cost their late readings.
	Lagged Version = 2
)

// VersionIn returns the Version of the epochs which begin in a cluster version. When it rises, every group hands over to a new epoch.
func VersionIn(v version.Cluster) Version {
	if v >= version.Second {
		return Lagged
	}
	return Sparse
}

// Ceilings bound an epoch's mark. The mark never passes Long, and passes Short only as far as every member has synced a note.
type Ceilings struct {
	Short, Long reading.Second
}

// An Epoch is a row of the coordinators' store.
type Epoch struct {
	ID
	Members  []Process // the first term's writer, backup and spare. It lacks the spare if only two stations run.
	GracesMS []int     // the first grace. A ladder epoch lists its later ones too.
	// LateS is the city's late_s when the epoch was made.
	LateS reading.Second `cbor:",omitempty"`
	// Version fixes the bytes of its frames, which every member must make alike, also after an upgrade.
	Version Version `cbor:",omitempty"`
	// Together are two seats that share a machine, and so perhaps a disk, while the third does not. They never form a pair.
	Together []int `cbor:",omitempty"`

	// Shards lists the shards of which the group is the home in every second of the epoch, in the form of city.ListShards.
	Shards []city.ShardID `cbor:",omitzero"`

	// First is 0 while a hand-over to this epoch is pending. The epoch may have begun before the row says so.
	First reading.Second `cbor:",omitempty"`
	// End is a second from which on the epoch has none. It is 0 while that is open.
	End reading.Second `cbor:",omitempty"`
	// Ending asks the writer to end the epoch, and to have the next epoch begin there if one is pending. Only a resumption undoes it.
	Ending bool `cbor:",omitempty"`

	// Ceilings are those with which the members begin, before any Grant. While the epoch is Frozen, they are the highest that it has been
	// granted. Once it is Fenced, Long may be lowered to the second before one that [Open] has returned.
	Ceilings Ceilings
	// Frozen says that the epoch gets no more grants. Members take no notice, and it can be undone while End is 0.
	Frozen bool `cbor:",omitempty"`
	// Fenced asks the members to stop for good, and their stations for evidence. It implies Frozen. Only a resumption undoes it.
	Fenced bool `cbor:",omitempty"`
	// Durable is the highest position that a merger has had in a [Stamp], once the epoch is fenced. A log that is known only from disks must
	// reach it, or else those disks are old copies. A log's mark cannot show that, since it is written seconds before the readings.
	Durable Position `cbor:",omitzero"`
	// Copy is the log that a close has chosen.
	Copy *Copy `cbor:",omitempty"`
	// Excused has, by seat, the Run of a process that has done all it can for a close which waits for absent nodes or lost logs. Such a
	// process counts as healthy although the epoch is still in doubt.
	Excused []uint64 `cbor:",omitempty"`
	// Witnesses has, by seat, the evidence that was given while the close waited. Newest names the log that all the epoch's stations should
	// keep a copy of meanwhile (doubt.go).
	Witnesses []Witness `cbor:",omitempty"`
	Newest    Holder    `cbor:",omitzero"`

	// Unproven has the logs that its closes have taken from disks alone. There are several only if it was resumed.
	Unproven []Unproven `cbor:",omitempty"`

	// Resumed is set once a close has had the epoch go on, with other members.
	Resumed *Resumption `cbor:",omitempty"`

	// Record is the newest sealed second that two members have reported alike.
	Record Link `cbor:",omitzero"`
	// Closed says that the epoch's frames run from First through Record.Second, a range that may be empty, and that the epoch has nothing else.
	Closed bool `cbor:",omitempty"`
	// Lost tells the archive not to wait for the close, since all the evidence is in and does not allow one. New evidence undoes it.
	Lost bool `cbor:",omitempty"`

	// Reaches let the epoch's writers log readings that are older than FreeAge (reach.go). A Reach is added only while the epoch is not
	// Frozen.
	Reaches []Reach `cbor:",omitempty"`
	// Oldest, if it is not 0, is the oldest second of which a reading may have arrived after the record.
	Oldest reading.Second `cbor:",omitempty"`
	// Abandoned has, by seat, an operator's word that the member's disk will not return.
	Abandoned []bool `cbor:",omitempty"`
	// LastUnused says that the next epoch was opened a second later than it had to be, so no pair has marked the second before End. Only such
	// an epoch can be given up (giveup.go).
	LastUnused bool `cbor:",omitempty"`
	// GivenUp says that the epoch will never be closed. It is never undone.
	GivenUp bool `cbor:",omitempty"`
}

// Homes returns, in order, the shards of which the group is the home in every second of the epoch.
func (e *Epoch) Homes() []city.ShardID { return city.ShardsOr(e.Shards, e.Group) }

// Seat returns a station's place in Members, or -1.
func (e *Epoch) Seat(station city.StationID) int {
	return slices.IndexFunc(e.Members, func(p Process) bool { return p.Station == station })
}

// MayPair reports whether two seats may form a term, and count as two disks.
func (e *Epoch) MayPair(a, b int) bool {
	return a != b && !(slices.Contains(e.Together, a) && slices.Contains(e.Together, b))
}

// HasPair reports whether two seats that pass a test may form a term.
func (e *Epoch) HasPair(test func(seat int) bool) bool {
	for a := range e.Members {
		for b := range a {
			if e.MayPair(a, b) && test(a) && test(b) {
				return true
			}
		}
	}
	return false
}

// SealTime is when a second's first grace ends, in Unix milliseconds.
func (e *Epoch) SealTime(s reading.Second) int64 { return (s + 1).Millis() + int64(e.GracesMS[0]) }

// IsLadder reports whether the epoch is from before 0.10.0, and had a ladder of later graces in place of late_s (package ladder).
func (e *Epoch) IsLadder() bool { return len(e.GracesMS) > 1 }

// LaterDelays returns what the epoch's frames list: its late_s, or by how many seconds each later grace of a ladder ends after the first.
func (e *Epoch) LaterDelays() (delays []reading.Second) {
	for i := 1; i < len(e.GracesMS); i++ {
		delays = append(delays, reading.SecondOf(int64(e.GracesMS[i]-e.GracesMS[0])))
	}
	if e.LateS > 0 {
		delays = append(delays, e.LateS)
	}
	return delays
}

// Late returns the greatest age at which the group saves a reading of the epoch's seconds.
func (e *Epoch) Late() reading.Second {
	if e.IsLadder() {
		return reading.SecondOf(int64(slices.Max(e.GracesMS) - e.GracesMS[0]))
	}
	return e.LateS
}

// A Grant raises the ceilings of the epochs that it names.
type Grant struct {
	Ceilings Ceilings
	Epochs   []ID
	Time     int64 `cbor:",omitempty"` // the stations' time as the coordinator knows it, in Unix milliseconds
	Leapt    bool  `cbor:",omitempty"` // The station's clock has jumped away from Time, perhaps before the station started.
}

// A Coverage says what a group's rows tell of one second.
type Coverage uint8

const (
	// Unsettled means that an epoch which is not closed may have the second, or that no epoch reaches it yet.
	Unsettled Coverage = iota
	// Recorded means that the second has a frame, which the record's chain covers.
	Recorded
	// Empty means that no epoch has the second, so nothing was saved or lent in it.
	Empty
)

// Locate finds a second among a group's epochs, which are in order, with none left out between them. It returns the index
// of the newest epoch that may have the second, or -1. A second before the oldest epoch is Unsettled.
func Locate(epochs []Epoch, s reading.Second) (int, Coverage) {
	found, passed, followed := -1, false, false
	var floor reading.Second // no later epoch has a second up to here
	for i := range epochs {
		e := &epochs[i]
		first := max(e.First, floor+1)
		if e.First != 0 && first <= s && s <= e.Record.Second {
			return i, Recorded
		}
		if !e.Closed && first <= s && (e.End == 0 || s < e.End) && (found < 0 || e.First != 0) {
			found = i
		}
		passed = passed || e.First != 0 && e.First <= s
		followed = followed || s < e.First || s < e.End
		floor = max(floor, e.Record.Second, e.First-1)
	}
	if found < 0 && passed && followed {
		return -1, Empty
	}
	return found, Unsettled
}
