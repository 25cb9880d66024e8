package sim_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/station/framestore"
)

// An excuse allows some seconds of one group to stay in doubt, because of a fault that was injected.
type excuse struct {
	group     city.StationID
	from, end reading.Second
	cause     string
}

func (e excuse) String() string {
	return fmt.Sprintf("group %d from %.0f to %.0f, after %s", e.group, at(e.from.Millis()), at(e.end.Millis()), e.cause)
}

// touches reports whether readings of an answer's window may have arrived in the excused seconds, if they were up to delay late.
func (e excuse) touches(a *api.Answer, delay reading.Second) bool {
	return e.from < e.end && a.StartMS < e.end.Millis() && e.from.Millis() < a.EndMS+delay.Millis()
}

// lostMembers names an epoch's members that were lost for good, with their disks.
func (c *cluster) lostMembers(e *epoch.Epoch) (lost []string) {
	for _, p := range e.Members {
		if m := c.machine(p.Station.Name()); m.lost || p.Run <= m.lostRuns {
			lost = append(lost, m.Name)
		}
	}
	return lost
}

// causeOfDoubt names the fault that has destroyed evidence which an epoch's close may need. It is empty if there was none.
func (c *cluster) causeOfDoubt(e *epoch.Epoch) string {
	switch lost := c.lostMembers(e); {
	case lost != nil:
		return fmt.Sprintf("the loss of %v", lost)
	case c.disksLost:
		return "the loss of several disks"
	}
	return ""
}

// excuseEpochsInDoubt excuses the unrecorded seconds of such epochs.
func (c *cluster) excuseEpochsInDoubt() {
	for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
		var from reading.Second // An epoch that was pending has no first second, but follows the earlier ones.
		for _, e := range c.view.Groups[id].Epochs {
			from = max(from, e.First, e.Record.Second+1)
			if !e.Fenced || e.Closed || e.End == 0 {
				continue
			}
			doubt := excuse{id, from, e.End, c.causeOfDoubt(&e)}
			if doubt.cause == "" || slices.Contains(c.excuses, doubt) {
				continue
			}
			c.allow(doubt)
			if c.disksLost || len(c.lostMembers(&e)) >= epoch.Copies {
				c.excuseLostFrames(doubt)
			}
		}
	}
}

// excuseLostFrames excuses the seconds before a doubt whose frames are on no disk that is left.
func (c *cluster) excuseLostFrames(doubt excuse) {
	left := c.framesLeft()
	isLost := func(second reading.Second) bool {
		return second < doubt.from && !c.view.Groups[doubt.group].IsEmpty(second) &&
			!slices.ContainsFunc(left, func(st *framestore.Store) bool { return st.Has(framestore.Series{Group: doubt.group}, second) })
	}
	for end := c.bootstrappedAt; end < doubt.from; end++ {
		from := end
		for isLost(end) {
			end++
		}
		if from < end {
			c.allow(excuse{doubt.group, from, end, doubt.cause + ", with every copy of the frames"})
		}
	}
}

// excuseFramesOnLostDisks excuses what two disks of one epoch took with them, which is beyond the fault model: a station was lost for good while
// another member had yet to catch up after a loss of data. The frame must be on no disk that is left.
// The lost station must have had it, or else a close must have made it from a log that only those two had synced.
func (c *cluster) excuseFramesOnLostDisks() {
	for _, m := range c.lostMachines() {
		if m.self.Role != view.Station || m.besides == nil || m.besides == m {
			continue
		}
		gone, left := c.framesOn(m), c.framesLeft()
		for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
			for _, e := range c.view.Groups[id].Epochs {
				if e.Seat(m.self.Station) < 0 || e.Seat(m.besides.self.Station) < 0 {
					continue
				}
				holders := c.closedBy[e.Record]
				onlyInTheirLogs := e.Closed && slices.Contains(holders, m.Name) && !slices.ContainsFunc(holders, func(name string) bool { return name != m.Name && name != m.besides.Name })
				for second := e.First; e.First != 0 && second <= e.Record.Second; second++ {
					has := func(st *framestore.Store) bool { return st.Has(framestore.Series{Group: id}, second) }
					if (has(gone) || onlyInTheirLogs && second > newestOn(gone, id, &e)) && !slices.ContainsFunc(left, has) {
						c.allow(excuse{id, second, second + 1, fmt.Sprintf("the loss of %s, with the only copy that the bad disk of %s had left", m.Name, m.besides.Name)})
					}
				}
			}
		}
	}
}

// newestOn returns the newest of an epoch's recorded seconds of which a store has the frame, or 0.
func newestOn(st *framestore.Store, group city.StationID, e *epoch.Epoch) reading.Second {
	for second := e.Record.Second; second >= e.First; second-- {
		if st.Has(framestore.Series{Group: group}, second) {
			return second
		}
	}
	return 0
}

func (c *cluster) observeCloses(from string, status *epoch.Status) {
	if status == nil {
		return
	} else if c.closedBy == nil {
		c.closedBy = map[epoch.Link][]string{}
	}
	for _, r := range status.Reports {
		if ev := r.Evidence; ev != nil && ev.Final != (epoch.Link{}) && !slices.Contains(c.closedBy[ev.Final], from) {
			c.closedBy[ev.Final] = append(c.closedBy[ev.Final], from)
		}
	}
}

// framesLeft opens the frames of the stations that are not lost.
func (c *cluster) framesLeft() (left []*framestore.Store) {
	for _, m := range c.machines {
		if m.self.Role == view.Station && !m.lost && !m.retired {
			left = append(left, c.framesOn(m))
		}
	}
	return left
}

// framesOn opens the frames on a copy of a station's disk.
func (c *cluster) framesOn(m *machine) *framestore.Store {
	copied := memdisk.New(0)
	copied.Rollback(m.disk.Snapshot())
	folder, err := copied.Sub("frames")
	must(err)
	frames, err := framestore.Open(framestore.Frames, folder, nil, m.self.Station, &c.view)
	must(err)
	return frames
}

func (c *cluster) allow(e excuse) {
	c.logf("excused: %v", e)
	c.excuses = append(c.excuses, e)
}

// endOfDoubt returns the second from which on none is excused.
func (c *cluster) endOfDoubt() (end reading.Second) {
	for _, e := range c.excuses {
		end = max(end, e.end)
	}
	return end
}

// isExcused reports whether each group that an incomplete answer misses has an excuse for its window.
func (c *cluster) isExcused(a *api.Answer, delay reading.Second) bool {
	for _, group := range a.Missing {
		if !slices.ContainsFunc(c.excuses, func(e excuse) bool { return c.standsFor(group, e.group) && e.touches(a, delay) }) {
			return false
		}
	}
	return len(a.Missing) > 0
}

// isPieceExcused is like isExcused for an answer from the archive's files alone, which names the homes whose pieces are not written yet.
// A piece also waits for the groups that have borrowed slots of its home.
func (c *cluster) isPieceExcused(a *api.Answer) bool {
	lastPiece := (c.longestDelay + binS - 1) / binS * binS                                         // A piece waits as a whole.
	waits := a.EndMS+c.view.City.Schedule.Late().Millis() > c.view.Cluster.Archive.Before.Millis() // The piece may be one in which its late readings arrived.
	for _, home := range a.Missing {
		borrowers := c.view.Groups[city.StationID(home)].Destinations
		if !slices.ContainsFunc(c.excuses, func(e excuse) bool {
			return (c.standsFor(home, e.group) || waits && slices.Contains(borrowers, e.group)) && e.touches(a, lastPiece)
		}) {
			return false
		}
	}
	return len(a.Missing) > 0
}

// isBinExcused is like isExcused for a bin of history, which does not say whom it misses.
func (c *cluster) isBinExcused(q *query, bin *api.Answer) bool {
	return slices.ContainsFunc(c.excuses, func(e excuse) bool {
		_, needed := c.fractionOf(c.footprintOf(q), e.group)
		return needed && e.touches(bin, c.longestDelay)
	})
}

// archiveHasReachedAnExcuse reports whether the next bin to be archived has excused seconds, for which the archive waits.
func (c *cluster) archiveHasReachedAnExcuse() bool {
	next := max(c.view.Cluster.Archive.Before, c.view.Cluster.First) / binS * binS
	bin := api.Answer{StartMS: next.Millis(), EndMS: (next + binS).Millis()}
	return slices.ContainsFunc(c.excuses, func(e excuse) bool { return e.touches(&bin, 0) })
}

func TestAnExcuseCoversOnlyItsOwnGroupAndSeconds(t *testing.T) {
	var c cluster
	c.excuses = []excuse{{group: 1, from: 10, end: 20}, {group: 2, from: 30, end: 40}}
	for _, test := range []struct {
		second, delay reading.Second
		missing       []int
		excused       bool
	}{
		{10, 0, []int{1}, true},
		{19, 0, []int{1}, true},
		{8, 2, []int{1}, true},
		{9, 0, []int{1}, false},
		{7, 2, []int{1}, false},
		{20, 2, []int{1}, false},
		{15, 0, []int{1, 2}, false},
		{15, 0, nil, false},
	} {
		a := api.Answer{StartMS: test.second.Millis(), EndMS: (test.second + 1).Millis(), Missing: test.missing}
		if c.isExcused(&a, test.delay) != test.excused {
			t.Errorf("wrong for %+v", test)
		}
	}
}
