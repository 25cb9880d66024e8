package sim_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station"
	"github.com/gridline/gridline/internal/station/framestore"
)

// In every scenario, a station that says that it is healthy is held to that by the bytes on the disks: its own has each of its groups'
// earlier frames that any station's has. Reading disks is slow, so it is done when a station becomes healthy, and then once in a while.

const (
	wholeCopyEvery = time.Minute
	// A station that has had no fault may keep a frame in memory for up to this many seconds, since two logs have it.
	unsyncedFor = 40
)

// watched checks one process of a station. It does so with each heartbeat, since to ask at other times would wake the station.
type watched struct {
	*station.Station
	cluster *cluster
	machine *machine
	view    *view.View
	checkAt time.Duration
}

func (w *watched) ApplyView(now node.Now, v *view.View, u *view.Update) {
	w.view = v
	w.Station.ApplyView(now, v, u)
}

func (w *watched) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	w.Station.FillHeartbeat(now, h)
	if c := w.cluster; w.Healthy(now) != nil {
		w.checkAt = 0
	} else if c.Elapsed() >= w.checkAt && w.machine.station == w.Station {
		w.checkAt = c.Elapsed() + wholeCopyEvery
		c.checkWholeCopy(w.machine, w.view)
	}
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

// framesOn returns the frames that can be read from a station's disk after a power cut.
func framesOn(m *machine, v *view.View) map[groupSecond]bool {
	copied := memdisk.New(0)
	copied.Rollback(memdisk.Image{"": m.disk.Durable("frames/")})
	store, err := framestore.Open(framestore.Frames, copied, nil, m.self.Station, v)
	must(err)
	has := map[groupSecond]bool{}
	for group := range v.Groups {
		series := framestore.Series{Group: group}
		for at := store.NewestUpTo(series, 1<<40); at != 0; at = store.NewestUpTo(series, at-1) {
			read := store.Read(series, at, at)
			for _, b := range read.Run() {
				_, second, _ := frame.Peek(b)
				has[groupSecond{group, second}] = true
			}
			read.Release()
		}
	}
	return has
}

func (c *cluster) checkWholeCopy(m *machine, v *view.View) {
	disks := map[*machine]map[groupSecond]bool{}
	has := func(m *machine, at groupSecond) bool {
		if disks[m] == nil {
			disks[m] = framesOn(m, v)
		}
		return disks[m][at]
	}
	for _, id := range slices.Sorted(maps.Keys(v.Groups)) {
		row := v.Groups[id]
		if row.Retired || !slices.Contains(row.Members, m.self.Station) {
			continue
		}
		for _, e := range row.Epochs {
			for at := max(e.First, v.City.Schedule.Retained(c.Second())); e.Closed && e.First != 0 && at <= c.lastOwed(m, &e); at++ {
				if has(m, groupSecond{id, at}) {
					continue
				}
				holders := slices.DeleteFunc(c.all(view.Station), func(other *machine) bool {
					n, listed := v.Nodes[other.Name]
					return !listed || n.Banned || other.lost || !has(other, groupSecond{id, at})
				})
				// If several disks were lost at once, the frame's digest may be lost too, and one station's word for a frame is not taken.
				if len(holders) > 1 || len(holders) == 1 && !c.disksLost {
					c.violation("%s is healthy, but its disk lacks second %d of group %d, which is on %v", m.Name, at-v.Cluster.First, id, names(holders...))
					return
				}
			}
		}
	}
	c.tally["healthy stations' disks checked"]++
}

// lastOwed returns the last second of a closed epoch that a healthy member must have on its disk.
func (c *cluster) lastOwed(m *machine, e *epoch.Epoch) reading.Second {
	if seat := e.Seat(m.self.Station); seat >= 0 && e.Members[seat].Run != m.self.Run {
		return e.Record.Second
	}
	return min(e.Record.Second, c.Second()-unsyncedFor)
}

func TestNoStationIsHealthyWhileOnlyAFormerMemberHasItsFrames(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.replaceAfter = 30 * s // so that no substitute has anybody to copy from
		c.runScenario(func(c *cluster) {
			c.settle()
			c.Run(45 * s)
			var comeBack []func()
			members := c.someMembers()
			for _, m := range members {
				comeBack = append(comeBack, crash(c, m))
				c.Run(9 * s)
			}
			c.Run(time.Minute)
			c.announce("%s gets a new disk", members[0].Name)
			members[0].disk.Wipe()
			for _, start := range comeBack {
				start()
				c.Run(25 * s)
			}
		})
	}, nil)
}

func TestNoStationIsHealthyWithFramesThatItCannotRead(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.runScenario(func(c *cluster) {
			c.settle()
			c.Run(3 * time.Minute)
			for _, m := range c.someMembers() {
				c.awaitFirstHealthyMoment()
				c.announce("the oldest frames of %s rot", m.Name)
				image, comeBack := m.disk.Snapshot(), c.powerOff(m)
				oldest := image["frames/"][slices.Min(slices.Collect(maps.Keys(image["frames/"])))]
				clear(oldest[:len(oldest)/4])
				m.disk.Rollback(image)
				comeBack()
			}
			c.awaitFirstHealthyMoment()
		})
	}, nil)
}
