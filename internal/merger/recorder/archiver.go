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

// An Archiver copies one territory's readings from the stations' frames to the archive. It works in pieces: one file for each home and
// short span of seconds of arrival.
//
// It keeps nothing on disk. The view has the second before which everything is archived, and the stations keep every later frame. The
// archiver starts at that second and reports its progress (Before and Waiting), and the coordinators then let the stations drop
// frames. So a piece must count as done only once it is in the store.
//
// The second merger of a pair writes only the pieces that are overdue. If both mergers write a piece, it is the same file.
type Archiver struct {
	ArchiverConfig
	length reading.Second // of a piece
	newest reading.Second // as given to the last Tick

	pieces   []*piece       // that are due and not yet written, oldest first; any that the store has lost are among them
	listedTo reading.Second // the end of the newest piece that has been added to pieces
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
	readAt time.Duration
	block  *past.Block // its readings, once they are ready to be written

	unreadTo reading.Second // each of its seconds from this one on has been read whole by some attempt; 0 if all have

	// The following are set once an attempt to read the piece has lacked frames.
	tries   int
	retryAt reading.Second
	unheard []city.StationID // the stations that may have the missing frames, and did not reply
	mayCome bool             // a missing frame may still be made
	lostAt  reading.Second   // since when every attempt has found that the missing frames cannot come, or 0
}

const (
	// piecesAtOnce bounds the memory and the cores that archiving takes.
	piecesAtOnce = 3
	// A read that takes longer than usualRead is waiting for a station, and no longer counts against piecesAtOnce, so that it does not
	// hold up other homes. mostWaiting limits the pieces in progress with such reads included.
	usualRead, mostWaiting = 300 * time.Millisecond, 48
	maxPieces              = 1 << 14
	readPatience           = 10 * time.Second

	// In seconds.
	longestRetry = 60
	// sureLoss is for how long frames must seem lost before the archive records them as missing. Stations hear that an epoch was closed,
	// and copy frames to each other, a moment later than a merger may ask them.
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

// Waiting returns the homes that have a late piece whose frames could not be read, and the second of arrival before which all other
// homes are archived. With that, one absent station does not make every station keep its frames.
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
				a.pieces = append(a.pieces, &piece{Extent: past.Extent{Home: home, From: a.listedTo, To: to}, unreadTo: to})
			}
		}
		a.listedTo = to
	}
	a.searchForLost(now)
	a.work(now)
}

// usualTime is how long after its end a piece is written in normal running, and the coordinators have heard of that.
func (a *Archiver) usualTime() reading.Second { return 5 + min(a.length, 60) }

// work writes the pieces that have been read, and starts as many reads as the limits allow. Before it reads an overdue piece it lists
// the store, where the partner may have put that piece already.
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

// next chooses a piece to read, or returns nil. It prefers a fresh piece, whose frames are still in the merger's cache; then the
// oldest piece that has not been tried; and then, if mayRetry, the one whose retry has been due longest. A merger that follows its
// partner takes only overdue pieces.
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

// read fetches a piece's readings, and decides whether the result may be written or must be tried again.
//
// Writing a piece lets the stations drop its frames, so a block that lacks frames is accepted in only two cases:
//
//   - An operator has given the missing seconds up, so nobody waits for their frames. The block is accepted at once.
//   - For sureLoss seconds every station that could have the frames has said that it neither has them nor will make them, and the
//     retention has passed, so that no epoch that bears on them can still be closed. The home's own seals must show that the retention
//     has passed, since stations also lack the frames that a slow home has yet to make.
func (a *Archiver) read(now node.Now, p *piece) {
	p.busy, p.readAt = true, now.Mono
	earlier := a.unreadBefore(p)
	a.Source.Read(now, source.Request{Extent: p.Extent, Priority: fetch.Bulk, Patience: readPatience}, func(now node.Now, r source.Result) {
		p.busy, p.unheard, p.mayCome = false, r.Unheard, r.MayCome
		p.unreadTo = min(p.unreadTo, endOfGaps(r.Block))
		p.lostAt = cmp.Or(p.lostAt, a.newest)
		if r.Complete() || len(r.Unheard) > 0 || r.MayCome {
			p.lostAt = 0
		}
		switch {
		case mayLackMarks(r.Block, earlier):
			a.retry(p)
		case r.Complete():
			p.block = r.Block
		case p.again: // An incomplete copy is of no use. The next search finds the piece again.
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

// endOfGaps returns the second of arrival from which on a block lacks nothing, or 0 if it is complete.
func endOfGaps(b *past.Block) (end reading.Second) {
	for _, n := range b.Notes {
		if n.Kind == past.Missing {
			end = max(end, n.To)
		}
	}
	return end
}

func (a *Archiver) retry(p *piece) {
	p.tries++
	p.retryAt = a.newest + min(reading.Second(1)<<min(p.tries, 10), longestRetry)
}

// unreadBefore returns the earlier pieces of p's home that have been neither read whole nor accepted with gaps. One of their seconds
// may have been given up without this merger's view showing it; see mayLackMarks.
func (a *Archiver) unreadBefore(p *piece) (earlier []*piece) {
	for _, other := range a.pieces {
		if other.Home == p.Home && other.To <= p.From && other.unreadTo != 0 && !other.again && other.block == nil {
			earlier = append(earlier, other)
		}
	}
	return earlier
}

// mayLackMarks reports whether a block must not be written yet, because some of its cells may wrongly lack the flag MayRepeat.
//
// When seconds are given up, a reading that was saved in them can be resent and saved a second time, and the archive flags the cells
// that may hold such a copy. A merger that is cut off from the coordinators does not know of the give-up, and sets no flag. But such a
// merger also cannot read the unused second that lies between the reading's own second and its copy's arrival. So the block is suspect
// if it has unflagged readings that are no newer than a second of an earlier piece that has never been read whole.
func mayLackMarks(b *past.Block, earlier []*piece) bool {
	var end reading.Second
	for _, p := range earlier {
		end = max(end, p.unreadTo)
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

// wayToStore returns the function that writes a piece. A block that lacks frames never replaces a stored piece: the stations may have
// dropped those frames just because another merger had written the piece whole.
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
		return fmt.Sprintf("The archive waits for readings that %s may have. Start that station, or forget it if its disk is lost for good.", oldest.unheard[0].Name())
	case oldest.mayCome:
		return fmt.Sprintf("The archive waits for seconds of %s that are not settled yet.", oldest.Home.Name())
	default:
		return fmt.Sprintf("The archive is %v behind.", time.Duration(a.newest-oldest.To)*time.Second)
	}
}
