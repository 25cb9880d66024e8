package pair_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	nodeTimeout = 3500 * ms
	stallAfter  = 4 * sec
)

// The coordinator keeps the duties that package epoch lists. Its choices of when to act are crude, and with
// whims it also acts for no reason, since safety must not depend on them.
type coordinator struct {
	world    *world
	autonomy reading.Second
	whims    float64 // the chance, for each group and step, of a needless hand-over, freeze or fence
	down     int
	drained  bool // no further epoch is opened
	crowded  bool // each spare is said to share a machine with one of the first pair

	revision int
	rows     [][]epoch.Epoch // by group. A row is never changed in place once it has been sent.
	ceilings epoch.Ceilings

	heard    []heard
	progress map[epoch.ID]progress
	evidence map[witness]time.Duration // when each first came
	waits    map[epoch.ID]epoch.Wait
	raiseAt  time.Duration
	upSince  time.Duration
}

type heard struct {
	*epoch.Status
	at    time.Duration
	clock int64
}

type witness struct {
	epoch.ID
	run uint64
}

type progress struct {
	mark, sealed reading.Second
	at           time.Duration
}

func newCoordinator(w *world, groups int) *coordinator {
	c := &coordinator{world: w, autonomy: 45, rows: make([][]epoch.Epoch, groups), progress: map[epoch.ID]progress{}, waits: map[epoch.ID]epoch.Wait{}}
	c.evidence = map[witness]time.Duration{}
	var tick func()
	tick = func() {
		c.step()
		w.after(200*ms, tick)
	}
	w.after(100*ms, tick)
	return c
}

func (c *coordinator) heartbeat(from *process, status *epoch.Status, clock int64) {
	if c.down > 0 {
		return
	}
	c.heard = slices.DeleteFunc(c.heard, func(h heard) bool { return h.Process.Run == status.Process.Run })
	c.heard = append(c.heard, heard{status, c.world.now, clock})
	grant := &epoch.Grant{Ceilings: c.ceilings, Time: c.time()}
	for _, rows := range c.rows {
		for _, e := range rows {
			if !e.Frozen {
				grant.Epochs = append(grant.Epochs, e.ID)
			}
		}
	}
	c.world.transmit(centre, from.station, func() { from.call(func(now node.Now) { from.host.Grant(now, grant) }) })
	c.publish(from)
}

func (c *coordinator) publish(to *process) {
	revision, groups := c.revision, slices.Clone(c.rows)
	c.world.transmit(centre, to.station, func() {
		to.call(func(now node.Now) {
			if revision > to.revision {
				to.revision = revision
				for group, rows := range groups {
					to.host.SetEpochs(now, city.StationID(group), rows)
				}
			}
		})
	})
}

// time is the median of the stations' clocks and the coordinator's own, which is right.
func (c *coordinator) time() int64 {
	own := epochMS + c.world.now.Milliseconds()
	times := []int64{own}
	for station := range city.StationID(c.world.stations) {
		if h := c.newest(station); h != nil {
			times = append(times, h.clock+(c.world.now-h.at).Milliseconds())
		}
	}
	return clustertime.Median(times, own)
}

func (c *coordinator) newest(station city.StationID) (found *heard) {
	for i, h := range c.heard {
		if h.Process.Station == station && (found == nil || h.Process.Run > found.Process.Run) {
			found = &c.heard[i]
		}
	}
	return found
}

func (c *coordinator) step() {
	w := c.world
	if c.down > 0 {
		c.heard, c.upSince = nil, w.now
		return
	}
	c.heard = slices.DeleteFunc(c.heard, func(h heard) bool { return w.now-h.at > nodeTimeout })
	if w.now >= c.raiseAt {
		c.raiseAt = w.now + epoch.CeilingPeriodMS*ms
		c.ceilings.Short = max(c.ceilings.Short, reading.SecondOf(c.time()+epoch.ShortCeilingMS))
		c.ceilings.Long = max(c.ceilings.Long, reading.SecondOf(c.time())+c.autonomy)
	}
	var replies []epoch.Reply
	for _, h := range c.heard {
		for _, r := range h.Reports {
			reply, of := epoch.Reply{From: h.Process, Report: r}, witness{r.ID, h.Process.Run}
			if r.Evidence != nil {
				c.evidence[of] = cmp.Or(c.evidence[of], w.now)
				reply.KnownForMS = (w.now - c.evidence[of]).Milliseconds()
			}
			replies = append(replies, reply)
		}
	}
	for group := range c.rows {
		c.commit(group, c.decide(city.StationID(group), slices.Clone(c.rows[group]), replies))
	}
}

func (c *coordinator) commit(group int, rows []epoch.Epoch) {
	same := func(a, b epoch.Epoch) bool {
		return a.First == b.First && a.End == b.End && a.Ending == b.Ending && a.Frozen == b.Frozen && a.Fenced == b.Fenced &&
			a.Copy == b.Copy && a.Record == b.Record && a.Closed == b.Closed && a.Newest == b.Newest && slices.Equal(a.Witnesses, b.Witnesses)
	}
	if slices.EqualFunc(rows, c.rows[group], same) {
		return
	}
	for i, e := range rows {
		if i >= len(c.rows[group]) || !same(e, c.rows[group][i]) {
			c.world.logf("%s", c.describeRow(e))
		}
	}
	c.rows[group] = rows
	c.revision++
	c.world.history.commit(city.StationID(group), rows)
	for _, s := range c.world.sites {
		if s.process != nil {
			c.publish(s.process)
		}
	}
}

func (c *coordinator) decide(group city.StationID, rows []epoch.Epoch, replies []epoch.Reply) []epoch.Epoch {
	w := c.world
	for i := range rows {
		e := &rows[i]
		e.Advance(replies, c.ceilings.Long)
		if e.Closed {
			continue
		}
		reported := c.noteProgress(e, replies)
		stalled := w.now-max(c.progress[e.ID].at, c.upSince) > stallAfter
		switch {
		case e.Fenced:
			e.Durable = w.history.stamps[e.ID]
			_, c.waits[e.ID] = e.Close(replies, true, c.time())
			if !e.Fenced {
				w.history.resumptions++
				delete(c.progress, e.ID)
			} else if e.Closed || c.waits[e.ID] == epoch.ForCopy {
				e.Newest = epoch.Holder{}
			} else {
				e.Preserve(replies)
			}
		case stalled && reported && e.Frozen || w.chance(c.whims):
			c.freeze(e)
			e.Fenced = true
		case stalled || w.chance(c.whims):
			c.freeze(e)
		case e.End == 0 && w.chance(0.3):
			e.Frozen = false
		}
	}
	members := c.members(group)
	if c.drained || len(members) < epoch.Copies {
		return rows
	}
	next := epoch.Epoch{ID: epoch.ID{Group: group, Number: uint32(len(rows) + 1)}, Members: members, GracesMS: []int{w.graceMS}, Ceilings: c.ceilings}
	if c.crowded && len(members) == city.GroupSize {
		next.Together = []int{w.rng.IntN(epoch.Copies), 2}
	}
	if len(rows) > 0 {
		if last := &rows[len(rows)-1]; !last.Frozen && !last.Closed {
			if last.First == 0 || last.Ending || slices.Equal(last.Members, members) && !w.chance(c.whims) {
				return rows
			}
			last.Ending = true
			return append(rows, next)
		}
	}
	var ok bool
	next.First, ok = epoch.Open(rows, replies, c.time(), w.graceMS)
	if !ok {
		for i := range rows {
			if e := &rows[i]; e.Fenced && !e.Closed && e.End == 0 && next.First != 0 {
				e.Ceilings.Long = min(e.Ceilings.Long, max(e.Ceilings.Short, next.First-1))
			}
		}
		return rows
	}
	for i := range rows {
		if e := &rows[i]; e.End == 0 {
			e.End, e.Fenced = next.First, true
		}
	}
	return append(rows, next)
}

func (c *coordinator) freeze(e *epoch.Epoch) {
	if !e.Frozen {
		e.Frozen, e.Ceilings = true, c.ceilings
	}
}

// noteProgress reports whether any of the epoch's stations is heard.
func (c *coordinator) noteProgress(e *epoch.Epoch, replies []epoch.Reply) (reported bool) {
	p, known := c.progress[e.ID]
	if !known || e.First > reading.SecondOf(c.time()) {
		p.at = c.world.now
	}
	for _, r := range replies {
		if r.ID == e.ID {
			reported = true
			if r.Mark > p.mark || r.Sealed > p.sealed {
				p = progress{max(p.mark, r.Mark), max(p.sealed, r.Sealed), c.world.now}
			}
		}
	}
	c.progress[e.ID] = p
	return reported
}

// members are the first three stations that are heard, beginning with the group's own.
func (c *coordinator) members(group city.StationID) (members []epoch.Process) {
	for i := range c.world.stations {
		if h := c.newest(city.StationID((int(group) + i) % c.world.stations)); h != nil && len(members) < 3 {
			members = append(members, h.Process)
		}
	}
	return members
}

func (c *coordinator) handOver(group int, members []epoch.Process) {
	rows := slices.Clone(c.rows[group])
	last := &rows[len(rows)-1]
	last.Ending = true
	c.commit(group, append(rows, epoch.Epoch{ID: epoch.ID{Group: last.Group, Number: last.Number + 1}, Members: members, GracesMS: last.GracesMS, Ceilings: c.ceilings}))
}

// inDoubt counts the epochs that have a successor and are not closed.
func (c *coordinator) inDoubt() (n int) {
	for _, rows := range c.rows {
		for i, e := range rows {
			if !e.Closed && i < len(rows)-1 {
				n++
			}
		}
	}
	return n
}

func (c *coordinator) describe() string {
	var lines []string
	for _, rows := range c.rows {
		for _, e := range rows {
			lines = append(lines, c.describeRow(e))
		}
	}
	return strings.Join(lines, "\n")
}

func (c *coordinator) describeRow(e epoch.Epoch) string {
	text := fmt.Sprintf("epoch %v of", e.ID)
	for _, p := range e.Members {
		text += fmt.Sprintf(" %d:%d", p.Station, p.Run)
	}
	text += fmt.Sprintf(": first %d, end %d, record %d", relative(e.First), relative(e.End), relative(e.Record.Second))
	for i, set := range []bool{e.Ending, e.Frozen, e.Fenced, e.Copy != nil, e.Closed} {
		if set {
			text += ", " + []string{"ending", "frozen", "fenced", "copying", "closed"}[i]
		}
	}
	return text + " " + string(c.waits[e.ID])
}

// relative shortens a second for messages. The world's first is 1000.
func relative(s reading.Second) reading.Second {
	if s == 0 {
		return 0
	}
	return s % 10000
}
