package delivery

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Later frames take no place in a window. They share a link with the first frames, whose acknowledgements show when that is full.

// A laterFrames is some that were made together, while a merger is still to get them.
type laterFrames struct {
	plain   [][]byte
	readyAt time.Duration
	owed    []string
}

// DeliverLater sends frames of a group's later graces, in one message.
func (s *Sender) DeliverLater(now node.Now, id city.StationID, plain [][]byte) {
	g := s.group(id)
	g.later = append(g.later, &laterFrames{plain, now.Mono, s.subscribersOf(now, id)})
	s.flush(now, g)
}

func (s *Sender) flushLater(now node.Now, g *group) {
	g.later = slices.DeleteFunc(g.later, func(l *laterFrames) bool {
		if now.Mono-l.readyAt > maxWait {
			s.config.Undelivered.Add(float64(len(l.owed) * len(l.plain)))
			return true
		}
		s.sendLater(now, g, l)
		return len(l.owed) == 0
	})
}

func (s *Sender) sendLater(now node.Now, g *group, l *laterFrames) {
	packed := map[wire.GroupSubscription][][]byte{}
	for _, r := range s.routes(now, g) {
		if !slices.ContainsFunc(l.owed, r.serves) || g.window(r.to).hasRunOut(now) {
			continue
		}
		frames := packed[r.GroupSubscription]
		for _, plain := range l.plain[len(frames):] {
			frames = append(frames, s.packer.Pack(plain, r.Form, r.ErrorBudget))
		}
		packed[r.GroupSubscription] = frames
		if s.send(r, &wire.LaterFrames{Group: g.id, Frames: frames, Relay: r.relayTo != ""}, frames...) {
			l.owed = slices.DeleteFunc(l.owed, r.serves)
		}
	}
}
