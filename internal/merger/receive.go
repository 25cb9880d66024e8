package merger

import (
	"errors"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/thinning"
)

// Receive implements node.Logic.
func (m *Merger) Receive(now node.Now, from string, message wire.Message) {
	switch message := message.(type) {
	case *wire.Delivery:
		if f := m.decode(now, from, message.Frame, message.Thinned); f != nil {
			m.metrics.deliveredBytes.Add(float64(len(message.Frame) + len(message.Thinned)))
			m.receiveLive(now, f)
		}
	case *wire.SpeculativeFrame:
		m.receiveSpeculative(now, from, message)
	case *wire.ConfirmFrame:
		if f := m.speculative.Confirmed(message); f != nil {
			m.receiveLive(now, f)
		}
	case *wire.FetchReply:
		m.receiveFetched(now, from, message)
	case *wire.Panes:
		if e := m.engine(message.Layout, message.To); e != nil {
			if err := e.receivePanes(now, from, message); err != nil {
				m.rejections.malformed(now, from, err)
			}
		}
	case *wire.PanesRequest:
		if e := m.engine(message.Layout, message.To); e != nil {
			e.exchange.Resend(from, message, e.pending.Newest())
		}
	case *wire.SubscribeAnswers:
		m.outbox.Subscribe(now, from)
	case *wire.ReplayRequest:
		m.outbox.Replay(from, message)
	case *wire.CellSpeedsRequest:
		m.serveCellSpeeds(now, from, message.ID)
	}
}

// receiveLive handles a frame that a group has just sealed.
func (m *Merger) receiveLive(now node.Now, f *framecache.Frame) {
	if _, exists := m.view.Groups[f.Group]; exists && m.clock.Sealed(now, f.Group, f.Second, m.fetcher.Subscriptions()) {
		m.outbox.Sealed(f.Second)
	}
	m.budget.Observe(&f.Frame)
	m.fetcher.Delivered(now, f.Group, len(f.Encoded))
	for _, e := range m.engines {
		e.openNewSeconds(now)
		for _, transfer := range f.Transfers {
			if e.territory.Has(transfer.Cell) {
				m.fetcher.SubscribeToTransferee(now, transfer.To)
			}
		}
	}
	m.offer(now, f)
}

func (m *Merger) receiveSpeculative(now node.Now, from string, message *wire.SpeculativeFrame) {
	f := m.decode(now, from, message.Frame, message.Thinned)
	if f == nil {
		return
	}
	if _, exists := m.view.Groups[f.Group]; exists {
		m.metrics.deliveredBytes.Add(float64(len(message.Frame) + len(message.Thinned)))
		m.speculative.Put(f, message.Sum())
		for _, e := range m.engines {
			e.receiveSpeculative(now, f)
		}
	}
}

func (m *Merger) receiveFetched(now node.Now, from string, reply *wire.FetchReply) {
	for _, encoded := range reply.Frames {
		m.metrics.fetchedBytes.Add(float64(len(encoded)))
		if f := m.decode(now, from, encoded, nil); f != nil {
			m.offer(now, f)
		}
	}
	for _, encoded := range reply.Extracts {
		m.metrics.fetchedBytes.Add(float64(len(encoded)))
		x, err := thinning.ReadExtract(encoded)
		if err != nil {
			m.rejections.malformed(now, from, err)
			continue
		}
		for _, e := range m.engines {
			e.pending.OfferExtract(now, x)
		}
	}
	m.fetcher.Fetched(now, reply)
}

// decode returns nil if the frame is malformed.
func (m *Merger) decode(now node.Now, from string, encoded, thinned []byte) *framecache.Frame {
	decoded, err := frame.Decode(encoded)
	f := &framecache.Frame{Frame: decoded, Encoded: encoded}
	if err == nil && len(thinned) > 0 {
		f.Thinned, err = thinning.Read(thinned)
	}
	if err == nil && (f.Second < 0 || f.Second > query.LastSecond) {
		err = errors.New("frame's second is out of range")
	}
	if err != nil {
		m.rejections.malformed(now, from, err)
		return nil
	}
	return f
}

// offer offers a frame to the seconds that are pending now, and caches it for those that are opened later.
func (m *Merger) offer(now node.Now, f *framecache.Frame) {
	for _, e := range m.engines {
		e.pending.Offer(now, f)
	}
	m.cache.Add(f)
}

// serveCellSpeeds uses only the oldest layout, so that no cell is counted twice.
func (m *Merger) serveCellSpeeds(now node.Now, gateway string, id uint64) {
	if len(m.engines) == 0 || !m.clock.Known() {
		m.env.Send(gateway, &wire.CellSpeedsReply{ID: id})
		return
	}
	var territories []*coverage.Territory
	for _, e := range m.engines {
		if e.layout.ID == m.engines[0].layout.ID {
			territories = append(territories, e.territory)
		}
	}
	m.cellSpeeds.Request(now, gateway, id, territories, m.clock.NewestFor(now, pending.FetchAfter)+1)
}

// loopback is a node.Env that can also send to its own node.
type loopback struct {
	node.Env
	name    string
	receive func(now node.Now, from string, message wire.Message)
}

func (l loopback) Send(to string, message wire.Message) bool {
	if to != l.name {
		return l.Env.Send(to, message)
	}
	l.Background(func() {}, func(now node.Now) { l.receive(now, to, message) })
	return true
}
