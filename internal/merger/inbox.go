package merger

import (
	"errors"

	"github.com/gridline/gridline/internal/merger/parallel"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// An arrival is a message with frames. Unpacking a city's frames takes one core a good part of a second, so
// the messages that arrive between two calls of Advance wait for the second, and are then unpacked side by side.
type arrival struct {
	from    string
	message wire.Message
	frames  []unpacking
}

type unpacking struct {
	encoded []byte
	*form.Frame
	err error
}

func (m *Merger) enqueue(from string, message wire.Message, frames ...[]byte) {
	a := arrival{from: from, message: message}
	for _, encoded := range frames {
		a.frames = append(a.frames, unpacking{encoded: encoded})
	}
	m.inbox = append(m.inbox, a)
}

// drainInbox handles the arrivals in their order.
func (m *Merger) drainInbox(now node.Now) {
	var all []*unpacking
	packed := 0
	for _, a := range m.inbox {
		for i := range a.frames {
			if all = append(all, &a.frames[i]); form.IsPacked(a.frames[i].encoded) {
				packed += len(a.frames[i].encoded)
			}
		}
	}
	const bytesPerWorker = 4 << 10 // about half a millisecond's work
	parallel.For(min(m.config.Workers, 1+packed/bytesPerWorker), len(all), func(i int) {
		u := all[i]
		if u.Frame, u.err = form.Unpack(m.view.City, u.encoded); u.err == nil && (u.Second < 0 || u.Second > query.LastSecond) {
			u.err = errors.New("frame's second is out of range")
		}
	})
	for _, a := range m.inbox {
		var frames []*form.Frame
		for _, u := range a.frames {
			if u.err != nil {
				m.rejections.malformed(now, a.from, u.err)
			} else {
				frames = append(frames, u.Frame)
			}
		}
		m.receiveFrames(now, a, frames)
	}
	clear(m.inbox)
	m.inbox = m.inbox[:0]
}
