package ask

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Link is the Mergers of a real gateway. It is safe for concurrent use.
type Link struct {
	// Send sends a message to a merger of a home, and reports whether there was one. Try chooses among them.
	Send func(home city.StationID, try int, m wire.Message) bool

	waiting sync.Map // a channel for each request's id
}

// blockTurns keeps few blocks under way, since live answers come over the same connections.
var blockTurns = make(chan struct{}, 4)

// Block implements Mergers.
func (l *Link) Block(ctx context.Context, e past.Extent, cells []grid.Cell, bounds past.Bounds, try int) *past.Block {
	const pause, usualTime = 200 * time.Millisecond, 250 * time.Millisecond
	select {
	case blockTurns <- struct{}{}:
	case <-ctx.Done():
		return nil
	}
	leave := sync.OnceFunc(func() { <-blockTurns })
	defer leave()
	defer time.AfterFunc(usualTime, leave).Stop() // A request that waits for a station must not hold up the others.

	request, reply := &wire.BlockRequest{ID: rand.Uint64(), Extent: e, Cells: cells, Bounds: bounds}, make(chan *past.Block, 1)
	l.waiting.Store(request.ID, reply)
	defer l.waiting.Delete(request.ID)
	wait := 2 * limits.BlockPatience
	if !l.Send(e.Home, try, request) {
		wait = pause
	}
	select {
	case b := <-reply:
		if b.Valid() && b.Home == e.Home && b.From == e.From && b.To <= e.To {
			return b
		}
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return nil
}

// Receive takes a merger's reply.
func (l *Link) Receive(m *wire.BlockReply) {
	if reply, waits := l.waiting.LoadAndDelete(m.ID); waits {
		reply.(chan *past.Block) <- &m.Block
	}
}
