package network

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Other queries' answers wait behind at most this many bytes of pieces, and one piece more.
	sendWindow     = 512 << 10
	resendAfter    = 500 * time.Millisecond
	maxSubscribers = 1024
)

// An Outbox sends each piece of a table to each gateway until that acknowledges it. Nothing waits for a gateway.
type Outbox struct {
	env         node.Env
	run, number uint64
	pieces      []*keptPiece // oldest first
	size, limit int          // bytes
	subscribers []*subscriber

	maskChanges int
	masked      []view.SecondRange
}

type keptPiece struct {
	*wire.TablePiece // nil once it is no longer kept
	made             time.Duration
}

// A subscriber is a gateway that is sent the pieces of tables.
type subscriber struct {
	gateway string
	run     uint64
	until   time.Duration
	newest  uint64 // as in wire.SubscribeTables

	unknown      []*keptPiece // of queries that it has yet to hear of
	fresh, older []*keptPiece // yet to be sent; the older ones were made before it subscribed
	sent, again  []sentPiece  // pieces in flight, and pieces whose acknowledgement is overdue
	underWay     int          // bytes
}

type sentPiece struct {
	*keptPiece
	number uint64
	size   int
	at     time.Duration
}

// NewOutbox returns the outbox of a run of a merger. It keeps at most limit bytes.
func NewOutbox(env node.Env, run uint64, limit int) *Outbox {
	return &Outbox{env: env, run: run, limit: limit}
}

// SetMaskChanges says how many changes of masks the pieces obey from now on. The view must have those changes.
func (o *Outbox) SetMaskChanges(changes int, v *view.View) {
	if changes != o.maskChanges {
		o.maskChanges, o.masked = changes, v.Masked()
	}
}

func (o *Outbox) add(now node.Now, part table.Part, on view.NetworkVersion) {
	o.number++
	p := &keptPiece{&wire.TablePiece{Run: o.run, Number: o.number, Part: part, MapCreatedMS: on.CreatedMS, MaskChanges: o.maskChanges, Masked: o.masked}, now.Mono}
	o.pieces, o.size = append(o.pieces, p), o.size+part.Size()
	for _, s := range o.subscribers {
		s.fresh = append(s.fresh, p)
	}
}

// Subscribe starts or renews a gateway's subscription.
func (o *Outbox) Subscribe(now node.Now, gateway string, m *wire.SubscribeTables) {
	s := o.subscriber(gateway)
	if s == nil && len(o.subscribers) >= maxSubscribers {
		return
	}
	if s == nil || s.run != m.Run {
		o.subscribers = slices.DeleteFunc(o.subscribers, func(other *subscriber) bool { return other == s })
		s = &subscriber{gateway: gateway, run: m.Run, older: slices.Clone(o.pieces)}
		o.subscribers = append(o.subscribers, s)
	}
	s.until = now.Mono + limits.AnswerLease
	if m.NewestQuery > s.newest {
		s.newest, s.fresh, s.unknown = m.NewestQuery, append(s.unknown, s.fresh...), nil
	}
}

func (o *Outbox) subscriber(gateway string) *subscriber {
	if i := slices.IndexFunc(o.subscribers, func(s *subscriber) bool { return s.gateway == gateway }); i >= 0 {
		return o.subscribers[i]
	}
	return nil
}

// Acknowledged notes that a gateway has a piece.
func (o *Outbox) Acknowledged(gateway string, m *wire.TableAck) {
	s := o.subscriber(gateway)
	if s == nil || m.Run != o.run {
		return
	}
	isIt := func(p sentPiece) bool { return p.number == m.Number }
	if i := slices.IndexFunc(s.sent, isIt); i >= 0 {
		s.underWay -= s.sent[i].size
		s.sent = slices.Delete(s.sent, i, i+1)
	} else {
		s.again = slices.DeleteFunc(s.again, isIt)
	}
}

// Flush sends what the gateways have room for. With tick it also looks for what has expired.
func (o *Outbox) Flush(now node.Now, tick bool) {
	if tick {
		o.subscribers = slices.DeleteFunc(o.subscribers, func(s *subscriber) bool { return s.until < now.Mono })
	}
	for _, s := range o.subscribers {
		if tick {
			s.noteOverdue(now)
			s.unknown = slices.DeleteFunc(s.unknown, func(p *keptPiece) bool { return p.TablePiece == nil })
		}
		for s.underWay < sendWindow && len(s.fresh)+len(s.again)+len(s.older) > 0 && o.env.Queued(s.gateway) < sendWindow {
			p := s.next()
			switch {
			case p.TablePiece == nil:
			case s.newest != 0 && p.Part.Query > s.newest:
				s.unknown = append(s.unknown, p.keptPiece)
			default:
				p.number, p.size, p.at = p.Number, p.Part.Size(), now.Mono
				s.sent, s.underWay = append(s.sent, p), s.underWay+p.size
				o.env.Send(s.gateway, p.TablePiece)
			}
		}
	}
	for len(o.pieces) > 0 && (now.Mono-o.pieces[0].made > limits.MergerRetention || o.size > o.limit) {
		o.size -= o.pieces[0].Part.Size()
		o.pieces[0].TablePiece, o.pieces = nil, o.pieces[1:]
	}
}

func (s *subscriber) noteOverdue(now node.Now) {
	s.sent = slices.DeleteFunc(s.sent, func(p sentPiece) bool {
		overdue := now.Mono >= p.at+resendAfter
		if overdue {
			s.underWay -= p.size
			s.again = append(s.again, p)
		}
		return overdue
	})
}

// next takes a piece from the queues, which are not all empty.
func (s *subscriber) next() (p sentPiece) {
	switch {
	case len(s.fresh) > 0:
		p.keptPiece, s.fresh = s.fresh[0], s.fresh[1:]
	case len(s.older) > 0: // newest first, since the latest table is wanted soonest
		p.keptPiece, s.older = s.older[len(s.older)-1], s.older[:len(s.older)-1]
	default:
		p, s.again = s.again[0], s.again[1:]
	}
	return p
}

// Size is the number of bytes kept.
func (o *Outbox) Size() int { return o.size }
