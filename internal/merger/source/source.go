// Package source makes blocks of past seconds from a merger's cache of frames and, where that lacks any, from the stations.
//
// Whatever a merger does after the event gets its readings here: the archive's files, the bins that were missed,
// and the newest part of a gateway's question. Package coverage sees to it that each slot is taken once.
package source

import (
	"slices"
	"time"
	"unsafe"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/orders"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// Config is what a Source depends on.
type Config struct {
	Env     node.Env
	View    *view.View
	Fetcher *fetch.Fetcher
	Cache   *framecache.Store
}

// A Source serves a whole merger.
type Source struct {
	Config
	everywhere *coverage.Territory // nil until it is needed
	jobs       []*job
	checkedAt  time.Duration
}

// A Request asks for one block.
type Request struct {
	past.Extent
	Cells    []grid.Cell  // in order; nil for all of the home's
	Bounds   *past.Bounds // if set, other readings are left out
	MaxRows  int          // unless 0, the block ends with the second in which about MaxRows readings have been looked at
	MaxBytes int          // unless 0, it ends before its frames and rows may take more, or after one second
	Book     *orders.Book // if set, only these queries will count the block, so a narrow link need not carry every reading
	Priority fetch.Priority
	Patience time.Duration // for which nothing may arrive, before the block is made without what is missing
}

// A Result is the block of a request.
type Result struct {
	*past.Block
	// Unheard are the stations that may have something of what is missing. All others have said that they do not.
	Unheard []city.StationID
	// MayCome says that some of what is missing is yet to be made, or belongs to an epoch that is yet to be closed.
	MayCome bool
	// GivenUp says that all that is missing is of seconds that an operator has given up.
	GivenUp bool
	// Sketched stands for further readings of the block. There is none without a book.
	Sketched []Sketched
}

// Sketched is the panes that a station has made of one second's punctual readings. Every query of the book can use them.
type Sketched struct {
	Second reading.Second
	*form.Part
}

// A job is a Request whose frames are being collected.
type job struct {
	Request
	city       *city.City
	needs      []*need // by second of arrival; empty if no cell is wanted
	open       int     // needs that are not complete
	sketched   []Sketched
	givenUp    []view.SecondRange // the own seconds of the home's readings that may have been saved again; set at the end
	progressAt time.Duration
	denied     bool // some station has said that it lacks a frame
	ended      bool
	done       func(node.Now, Result)
}

// New returns an idle source.
func New(c Config) *Source { return &Source{Config: c} }

// Everywhere returns the whole city as one territory.
func (s *Source) Everywhere() *coverage.Territory {
	if s.everywhere == nil {
		var homes []city.StationID
		for _, station := range s.View.City.Stations {
			homes = append(homes, station.ID)
		}
		s.everywhere = coverage.NewTerritory(s.View.City, homes)
	}
	return s.everywhere
}

// Read collects the frames of a request, and then calls done with their block: exactly once, and never before Read has returned. The
// block may end before the request does, because of MaxRows or MaxBytes. The extent must be valid, and its home one of the city's.
func (s *Source) Read(now node.Now, r Request, done func(node.Now, Result)) {
	c, footprint := s.View.City, s.Everywhere().Some(r.Home, r.Cells)
	if r.MaxRows > 0 {
		r.To = min(r.To, r.From+1+reading.Second(r.MaxRows*frame.ReadingSize/(1+s.everywhere.Bytes(footprint, s.Fetcher.FrameBytes))))
	}
	if r.MaxBytes > 0 {
		r.To = min(r.To, r.From+reading.Second(max(1, r.MaxBytes/(1+s.bytesOfSecond(r.Home)))))
	}
	j := &job{Request: r, city: c, progressAt: now.Mono, done: done}
	for arrival := r.From; arrival < r.To && !footprint.Empty(); arrival++ {
		n := &need{job: j, arrival: arrival, coverage: s.everywhere.Open(footprint, s.View.Homes, arrival)}
		j.needs = append(j.needs, n)
		j.open++
		for _, group := range n.coverage.Sources() {
			s.lookFor(now, n, group)
		}
	}
	s.jobs = append(s.jobs, j)
	s.endJobs(func(other *job) bool { return other == j && j.open == 0 })
}

// bytesOfSecond is about the memory that a job holds for one second of arrival of a home. Any share keeps its whole frame alive, and a
// frame may be expanded to a share for each cell, which in a sparse city takes far more than the readings. For a group that has sent
// nothing it counts no frame. A guess would split the request into several jobs, and each would wait for the silent group again.
func (s *Source) bytesOfSecond(home city.StationID) int {
	const copies, perCell = 3, int(unsafe.Sizeof(frame.Share{})) + 16 // the frame, and rows of twice its size
	return copies*s.Fetcher.SeenFrameBytes(home) + perCell*len(s.everywhere.CellsOf(home))
}

// lookFor takes what is at hand of a group, and fetches the rest.
func (s *Source) lookFor(now node.Now, n *need, group city.StationID) {
	for _, f := range s.Cache.Frames(n.arrival, group) {
		s.offer(now, n, f.Frame)
	}
	s.offerIfClosed(now, n, group)
	if len(n.MissingFrom(group)) > 0 && !s.isGivenUp(group, n.arrival) {
		s.Fetcher.Ask(now, group, n.job.Priority, n)
	}
}

func (s *Source) offer(now node.Now, n *need, f *form.Frame) {
	isHome := f.IsHomeOf(n.job.Home) && s.View.Homes.At(n.job.Home, f.Second).Has(f.Group)
	if isHome {
		n.takeFromHome(&f.Frame)
	}
	if len(f.Parts) == 0 {
		n.takePlain(now, &f.Frame)
	}
	for i := range f.Parts {
		n.takePart(now, f, &f.Parts[i])
	}
	var borrowers []city.StationID
	for _, t := range f.Transfers {
		if isHome && n.coverage.RecordTransfer(t) && !slices.Contains(borrowers, t.To) {
			borrowers = append(borrowers, t.To)
		}
	}
	for _, group := range borrowers {
		s.lookFor(now, n, group)
	}
	n.takeEmpty(now, n.coverage.Homeless(&f.Frame))
}

// FollowHomes is called when the view's homes of shards have changed. It asks the groups that the view now names for what is missing.
func (s *Source) FollowHomes(now node.Now) {
	for _, j := range s.jobs {
		for n := range j.unmet {
			asked := n.coverage.Sources()
			n.coverage.Follow(s.View.Homes)
			for _, group := range n.coverage.Sources() {
				if !slices.Contains(asked, group) {
					s.lookFor(now, n, group)
				}
			}
		}
	}
}

// offerIfClosed takes a second as empty if the group had no epoch in which a reading could have come.
func (s *Source) offerIfClosed(now node.Now, n *need, group city.StationID) {
	if !n.coverage.Complete() && s.Fetcher.IsEmpty(group, n.arrival) {
		n.takeEmpty(now, n.coverage.Frameless(group))
	}
}

// Offer gives the jobs a frame that has arrived. whole lists any cells for which the frame is known to have all of its shares.
func (s *Source) Offer(now node.Now, f *form.Frame, whole []grid.CellRange) {
	for _, j := range s.jobs {
		if i := int(f.Second - j.From); 0 <= i && i < len(j.needs) && !j.needs[i].coverage.Complete() {
			s.offer(now, j.needs[i], f)
			j.needs[i].takeEmpty(now, j.needs[i].coverage.Untaken(&f.Frame, whole))
		}
	}
}

// Advance ends the jobs that are complete, or that have nothing more to wait for.
func (s *Source) Advance(now node.Now) {
	const checkEvery = 200 * time.Millisecond
	check := now.Mono-s.checkedAt >= checkEvery
	if check {
		s.checkedAt = now.Mono
	}
	s.endJobs(func(j *job) bool {
		if j.open == 0 || !check || now.Mono-j.progressAt < checkEvery {
			return j.open == 0
		}
		for n := range j.unmet {
			for _, group := range n.coverage.Sources() {
				s.offerIfClosed(now, n, group)
			}
		}
		return j.open == 0 || now.Mono-j.progressAt >= j.Patience || j.denied && len(s.unheard(j)) == 0 || s.lacksOnlyGivenUp(j)
	})
}

// EndAll ends the jobs with what they have. It must be called when late_s is raised, before any frame that has the new value is offered.
func (s *Source) EndAll() { s.endJobs(func(*job) bool { return true }) }

func (s *Source) endJobs(over func(*job) bool) {
	s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool {
		j.ended = over(j)
		if j.ended {
			r := Result{Unheard: s.unheard(j), MayCome: s.mayCome(j), GivenUp: j.open > 0 && s.lacksOnlyGivenUp(j)}
			for n := range j.unmet {
				n.oldestMissing = s.oldestMissing(n)
			}
			j.givenUp = s.givenUpIn(j.Home)
			s.Env.Background(func() {
				r.Block = j.block()
				r.Sketched = slices.DeleteFunc(j.sketched, func(s Sketched) bool { return s.Second >= r.To })
			}, func(now node.Now) { j.done(now, r) })
		}
		return j.ended
	})
}

// unheard returns the stations that may hold a frame which the job lacks, and have not said that they do not. It leaves out stations
// that are banned or no longer in the view, and seconds that were given up.
func (s *Source) unheard(j *job) (stations []city.StationID) {
	for n := range j.unmet {
		var groups []city.StationID
		for gap := range n.coverage.Gaps {
			if !s.isGivenUp(gap.To, n.arrival) {
				groups = append(groups, gap.To)
			}
		}
		for _, group := range slices.Compact(groups) {
			for _, id := range s.Fetcher.Holders(group) {
				if row, listed := s.View.Nodes[id.Name()]; listed && !row.Banned && !slices.Contains(n.denials, denial{group, id.Name()}) && !slices.Contains(stations, id) {
					stations = append(stations, id)
				}
			}
		}
	}
	return stations
}

// mayCome reports whether some frame that the job lacks may yet be made: a station has said so, or its second still awaits an epoch or
// its close.
func (s *Source) mayCome(j *job) bool {
	for n := range j.unmet {
		for gap := range n.coverage.Gaps {
			if n.notYet || s.View.Groups[gap.To].AwaitsEpoch(n.arrival, n.arrival) {
				return true
			}
		}
	}
	return false
}

func (s *Source) isGivenUp(group city.GroupID, arrival reading.Second) bool {
	doubt, _ := epoch.DoubtAt(s.View.Groups[group].Epochs, arrival)
	return doubt.GivenUp
}

// givenUpIn returns, for each epoch of a shard that was given up, the seconds of which its lost frames may have readings.
func (s *Source) givenUpIn(shard city.ShardID) (spans []view.SecondRange) {
	for _, group := range s.View.Homes.Ever(shard) {
		epochs := s.View.Groups[group].Epochs
		for i := range epochs {
			if e := &epochs[i]; e.GivenUp && slices.Contains(e.Homes(), shard) {
				spans = append(spans, view.SecondRange{From: e.Oldest, Through: e.End - 1})
			}
		}
	}
	return spans
}

func (s *Source) lacksOnlyGivenUp(j *job) bool {
	for n := range j.unmet {
		for gap := range n.coverage.Gaps {
			if !s.isGivenUp(gap.To, n.arrival) {
				return false
			}
		}
	}
	return true
}

// oldestMissing returns the oldest second of which the homes' missing frames may have readings, or 0.
func (s *Source) oldestMissing(n *need) reading.Second {
	oldest := n.arrival - 1
	for _, group := range s.View.Homes.At(n.job.Home, n.arrival).AppendTo(nil) {
		doubt, _ := epoch.DoubtAt(s.View.Groups[group].Epochs, n.arrival)
		oldest = min(oldest, doubt.Oldest)
	}
	return oldest
}

func (j *job) unmet(yield func(*need) bool) {
	for _, n := range j.needs {
		if !n.coverage.Complete() && !yield(n) {
			return
		}
	}
}
