package recorder

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/source"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// An Archiver writes the readings of one territory to the archive, a piece for each home and span of seconds of arrival.
//
// It keeps nothing on disk. The view says before which second all is archived, and the stations keep every later frame.
// So it starts there, and reports how far it has got, from which the coordinators move that second on.
// The second merger of a pair writes only the pieces that the first has left for a while. If both write one, it is the same file.
type Archiver struct {
	ArchiverConfig
	length reading.Second
	newest reading.Second

	pieces   []*piece       // that are due and not yet written, oldest first; any that the store has lost are among them
	listedTo reading.Second // the end of the last that was added to them
	stopped  bool

	checking  bool
	checkedAt reading.Second // when the store was last searched for the pieces
	failure   error          // of the last use of the store
	failedAt  reading.Second

	scrubber   archive.Scrubber
	searching  bool
	searchedAt reading.Second // when the store was last searched for files that it has lost
}

// ArchiverConfig is what an Archiver depends on.
type ArchiverConfig struct {
	Env     node.Env
	Log     *slog.Logger
	View    *view.View
	Archive *archive.Archive // its store is nil if this merger has none
	Source  *source.Source
	Homes   []city.StationID
	Follows func(node.Now) bool // whether this is the second merger of a pair, and the first is alive
}

// A piece is one home's readings of a short time, on their way into one file of the archive.
type piece struct {
	past.Extent
	busy   bool // it is being read or written
	again  bool // it was written before, and the store has lost or damaged it
	whole  bool // some reading of it has lacked nothing
	readAt time.Duration
	block  *past.Block // once it has been read

	// Once a reading has lacked something.
	tries   int
	retryAt reading.Second
	unheard []city.StationID
	mayCome bool
	lostAt  reading.Second // since when there has been nothing to wait for
}

const (
	// piecesAtOnce bounds the memory and the cores that archiving takes.
	piecesAtOnce = 3
	// A read that takes longer than usual waits for a station, and must not hold up the others.
	usualRead, mostWaiting = 300 * time.Millisecond, 48
	maxPieces              = 1 << 14
	readPatience           = 10 * time.Second

	// In seconds.
	longestRetry = 60
	// sureLoss is for how long the evidence of a loss must stand. Stations hear of a close, and repair each other, a moment later than a merger may ask.
	sureLoss = 20
)

// NewArchiver returns an archiver that does nothing while the archive is off.
func NewArchiver(c ArchiverConfig) *Archiver {
	return &Archiver{ArchiverConfig: c, length: c.View.City.ArchivePiece(), scrubber: archive.Scrubber{Archive: c.Archive}}
}

// Stop lets the work that is under way end, and starts no more.
func (a *Archiver) Stop() { a.stopped = true }

// Before returns the second of arrival before which all of the territory is archived.
func (a *Archiver) Before() reading.Second { return a.beforeWithout(nil) }

// Waiting returns the homes that have long lacked some readings, and the second of arrival before which the others are archived.
func (a *Archiver) Waiting() ([]city.StationID, reading.Second) {
	homes := map[city.StationID]bool{}
	for _, p := range a.pieces {
		if p.tries > 0 && a.isLate(p) {
			homes[p.Home] = true
		}
	}
	return slices.Sorted(maps.Keys(homes)), a.beforeWithout(homes)
}

func (a *Archiver) beforeWithout(homes map[city.StationID]bool) reading.Second {
	for _, p := range a.pieces {
		if !p.again && !homes[p.Home] {
			return p.From
		}
	}
	return a.listedTo
}

// Tick is called with the newest second whose frames should all have come.
func (a *Archiver) Tick(now node.Now, newest reading.Second) {
	state := a.View.Cluster.Archive
	if !state.On() {
		a.pieces, a.listedTo, a.failure = nil, 0, nil
	}
	if !state.On() || a.Archive.Store == nil {
		return
	}
	a.newest = newest
	a.pieces = slices.DeleteFunc(a.pieces, func(p *piece) bool { return p.To <= a.View.Cluster.Archived(p.Home) && !p.busy && !p.again })
	a.listedTo = max(a.listedTo, state.Before)
	for to := a.listedTo/a.length*a.length + a.length; to <= newest+1 && len(a.pieces) < maxPieces; to += a.length {
		for _, home := range a.Homes {
			if to > a.View.Cluster.Archived(home) {
				a.pieces = append(a.pieces, &piece{Extent: past.Extent{Home: home, From: a.listedTo, To: to}})
			}
		}
		a.listedTo = to
	}
	a.searchForLost(now)
	a.work(now)
}

// usualTime is how long after its end a piece is written in normal running, and the coordinators have heard of that.
func (a *Archiver) usualTime() reading.Second { return 5 + min(a.length, 60) }

// work starts whatever can be started.
func (a *Archiver) work(now node.Now) {
	if a.stopped || a.checking || a.failure != nil && a.newest < a.failedAt+retryAfter {
		return
	}
	working, waiting := 0, 0
	for _, p := range a.pieces {
		if !p.busy && p.block != nil {
			a.write(p)
		}
		if p.busy && p.block == nil && now.Mono-p.readAt >= usualRead {
			waiting++
		} else if p.busy {
			working++
		}
	}
	for ; working < piecesAtOnce && working+waiting < mostWaiting; working++ {
		p := a.next(a.Follows(now), working+waiting < mostWaiting/2)
		if p == nil {
			return
		}
		if a.overdue(p) && a.newest >= a.checkedAt+retryAfter {
			a.check()
			return
		}
		a.read(now, p)
	}
}

func (a *Archiver) overdue(p *piece) bool { return a.newest >= p.To+a.usualTime() }

func (a *Archiver) isLate(p *piece) bool { return a.newest >= p.To+2*a.usualTime() }

// next chooses a piece to read: a new one, while the cache has its frames; or else the oldest that has not been tried;
// or else the one that has waited longest to be tried again.
func (a *Archiver) next(follows, mayRetry bool) *piece {
	var untried, again *piece
	for _, p := range a.pieces {
		switch {
		case p.busy || follows && !a.overdue(p):
		case p.tries == 0 && !a.overdue(p):
			return p
		case p.tries == 0:
			untried = cmp.Or(untried, p)
		case mayRetry && p.retryAt <= a.newest && (again == nil || p.retryAt < again.retryAt):
			again = p
		}
	}
	return cmp.Or(untried, again)
}

// check drops the pieces that the store has already.
func (a *Archiver) check() {
	var listing *archive.Listing
	var err error
	a.checking = true
	a.Env.Background(func() { listing, err = a.Archive.List(context.Background()) }, func(now node.Now) {
		a.checking = false
		if err != nil || !slices.ContainsFunc(a.pieces, func(p *piece) bool { return p.block != nil }) { // A full store can still be listed.
			a.noteStore(err)
		}
		if err != nil {
			return
		}
		a.checkedAt = a.newest
		a.pieces = slices.DeleteFunc(a.pieces, func(p *piece) bool { return !p.busy && !p.again && listing.HasPiece(p.Extent) })
		a.work(now)
	})
}

// read gets a piece's block. It does without a frame that was given up at once, and without any other only after the retention, when no epoch that bears on it can still be closed,
// and every station that could have it says that it neither has it nor is going to make it.
// The home's own seals must show that the retention has passed, since stations also lack the frames that are yet to be made.
func (a *Archiver) read(now node.Now, p *piece) {
	p.busy, p.readAt = true, now.Mono
	earlier := a.unreadBefore(p)
	a.Source.Read(now, source.Request{Extent: p.Extent, Priority: fetch.Bulk, Patience: readPatience}, func(now node.Now, r source.Result) {
		p.busy, p.unheard, p.mayCome = false, r.Unheard, r.MayCome
		p.whole = p.whole || r.Complete()
		p.lostAt = cmp.Or(p.lostAt, a.newest)
		if r.Complete() || len(r.Unheard) > 0 || r.MayCome {
			p.lostAt = 0
		}
		switch {
		case mayLackMarks(r.Block, earlier):
			a.retry(p)
		case r.Complete():
			p.block = r.Block
		case p.again: // The next search finds it again.
			a.drop(p)
		case r.GivenUp:
			p.block, p.lostAt = r.Block, a.newest
		case p.lostAt != 0 && a.newest >= p.lostAt+sureLoss && min(a.newest, a.Source.Fetcher.Newest(p.Home)) >= p.To+a.View.City.Schedule.Retention():
			a.Log.Error("no station has some frames, so the archive records them as missing", "station", p.Home, "from", p.From, "to", p.To)
			p.block = r.Block
		default:
			a.retry(p)
		}
		a.work(now)
	})
}

func (a *Archiver) retry(p *piece) {
	p.tries++
	p.retryAt = a.newest + min(reading.Second(1)<<min(p.tries, 10), longestRetry)
}

// unreadBefore returns the earlier pieces of a piece's home that may have a second which was given up without the view showing it.
func (a *Archiver) unreadBefore(p *piece) (earlier []*piece) {
	for _, other := range a.pieces {
		if other.Home == p.Home && other.To <= p.From && !other.whole && !other.again && other.block == nil {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// mayLackMarks reports whether a block has unmarked readings from before the end of a piece that has never been read whole.
// A merger that is cut off from the coordinators knows of no give-up. But it cannot get the unused second, which lies between a reading's own and its second copy.
func mayLackMarks(b *past.Block, earlier []*piece) bool {
	var end reading.Second
	for _, p := range earlier {
		if !p.whole {
			end = max(end, p.To)
		}
	}
	hour := past.HourOf(b.From)
	return end != 0 && slices.ContainsFunc(b.Cells, func(c past.Cell) bool {
		return !c.MayRepeat && slices.ContainsFunc(c.Rows, func(r past.Row) bool { return r.Second(hour) < end })
	})
}

func (a *Archiver) write(p *piece) {
	p.busy = true
	block, store := p.block, a.wayToStore(p)
	var err error
	a.Env.Background(func() { err = store(context.Background(), block) }, func(now node.Now) {
		p.busy = false
		if err == nil {
			a.drop(p)
		}
		a.noteStore(err)
		a.work(now)
	})
}

func (a *Archiver) drop(p *piece) {
	a.pieces = slices.DeleteFunc(a.pieces, func(other *piece) bool { return other == p })
}

// wayToStore does not let a block that lacks frames replace a piece. The stations may have dropped them just because another merger had written it.
func (a *Archiver) wayToStore(p *piece) func(context.Context, *past.Block) error {
	switch {
	case p.lostAt != 0:
		return a.Archive.WriteUnlessThere
	case p.again:
		return a.Archive.WriteAgain
	}
	return a.Archive.Write
}

func (a *Archiver) noteStore(err error) {
	if err != nil && a.failure == nil {
		a.Log.Error("cannot write the archive; the stations keep their frames meanwhile", "error", err)
	} else if err == nil && a.failure != nil {
		a.Log.Info("the archive is written again")
	}
	a.failure, a.failedAt = err, a.newest
}

// Problem says in a sentence why the territory's archive is behind, if it is.
func (a *Archiver) Problem() string {
	switch {
	case a.View.Cluster.Archive.On() && a.Archive.Store == nil:
		return "The archive is on, but this merger has no store of history."
	case len(a.pieces) == 0:
		return ""
	case a.failure != nil:
		return fmt.Sprintf("The archive cannot be written: %.300v.", a.failure)
	}
	switch oldest := a.pieces[0]; {
	case oldest.again:
		return "The store has lost files of the archive, or damaged them. Those that the stations still have are being written again."
	case !a.isLate(oldest):
		return ""
	case len(oldest.unheard) > 0:
		return fmt.Sprintf("The archive waits for readings that %s may have. Start that station, or forget it.", oldest.unheard[0].Name())
	case oldest.mayCome:
		return fmt.Sprintf("The archive waits for seconds of %s that are not settled yet.", oldest.Home.Name())
	default:
		return fmt.Sprintf("The archive is %v behind.", time.Duration(a.newest-oldest.To)*time.Second)
	}
}
