package merger

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// An arrival is a received message with frames. Unpacking a city's frames takes a core a good part of each second, so it is done in
// the background, where jobs may finish in any order. Live messages therefore wait their turn in the inbox, because a confirmation
// must follow its speculative frame.
type arrival struct {
	from    string
	message wire.Message
	encoded [][]byte

	frames   []*form.Frame // the frames that are well formed
	err      error         // the error of a malformed frame
	unpacked bool

	confirmed *form.Frame // the final frame, if the message confirms a speculative one
}

func (a *arrival) unpack(c *city.City) {
	for _, encoded := range a.encoded {
		switch f, err := form.Unpack(c, encoded); {
		case err != nil:
			a.err = err
		case f.Second < 0 || f.Second > query.LastSecond:
			a.err = errors.New("frame's second is out of range")
		default:
			a.frames = append(a.frames, f)
		}
	}
}

// confirm makes the confirmed frame: the speculative frame, which may be nil, plus the readings that the confirmation adds, if any.
func (a *arrival) confirm(speculative *form.Frame) {
	a.confirmed = speculative
	if speculative != nil && len(a.frames) > 0 {
		a.confirmed = speculative.With(a.frames[0])
	}
}

// enqueue unpacks a message's frames, in the background if that is slow, and then passes the message to receiveFrames. Replies to
// fetches need no order, and bypass the inbox.
func (m *Merger) enqueue(now node.Now, from string, message wire.Message, encoded ...[]byte) {
	a := &arrival{from: from, message: message, encoded: encoded}
	done := func(now node.Now) { m.receiveFrames(now, a) }
	if _, fetched := message.(*wire.FetchReply); !fetched {
		m.inbox = append(m.inbox, a)
		done = func(now node.Now) {
			a.unpacked = true
			m.drainInbox(now)
		}
	}
	c := m.view.City
	var speculative *form.Frame
	if confirmation, is := message.(*wire.ConfirmFrame); is {
		speculative = m.speculative.Confirmed(confirmation)
		a.confirmed, a.frames = m.speculative.Expected(confirmation)
		if a.confirmed != nil {
			done(now)
			return
		}
	}
	work := func() {
		a.unpack(c)
		a.confirm(speculative)
	}
	// Adding a difference copies the frame. On untidy feeds nearly every group sends one, all at the seal.
	if slices.ContainsFunc(encoded, form.IsPacked) || speculative != nil && len(encoded) > 0 {
		m.env.Background(work, done)
		return
	}
	work()
	done(now)
}

func (m *Merger) drainInbox(now node.Now) {
	for len(m.inbox) > 0 && m.inbox[0].unpacked {
		a := m.inbox[0]
		m.inbox[0] = nil
		m.inbox = m.inbox[1:]
		m.receiveFrames(now, a)
	}
}
