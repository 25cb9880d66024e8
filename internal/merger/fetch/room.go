package fetch

import (
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Live frames wait behind any replies that are in the link's queue. So fetches have a window too: there
// are only so many under way, each for only so many bytes. Their rate is then whatever the link has left.

const (
	wideReplyBytes = 128 << 10
	// Across a narrow link a priority has one fetch under way for every narrowGroups groups, and each reply
	// is about as large as two live frames. Together they are under a tenth of a second's live frames.
	narrowGroups     = 25
	narrowReplyBytes = 1 << 10 // at least
	// narrowWait is how much longer such a reply may take, since it waits behind the live frames.
	narrowWait = 500 * time.Millisecond

	// Trouble that affects at most one group in this many is taken to be those groups' own, and not the shared link's.
	exceptions = 16
	// A group that has delivered nothing for this long is fetched from, however many others are silent.
	lostAfter = 5 * time.Second
)

func (f *Fetcher) few(groups int) bool { return groups <= 2+f.count/exceptions }

// reviewRoom leaves each priority only one fetch while many groups' live frames wait at their stations, since those come first.
func (f *Fetcher) reviewRoom(now node.Now) {
	waiting := 0
	for _, g := range f.groups {
		if now.Mono < g.waitsUntil {
			waiting++
		}
	}
	f.congested = !f.few(waiting)
}

func (f *Fetcher) hasRoom(s *scheduler, g *group) bool {
	if f.congested {
		return s.flights == 0
	}
	return s.flights < s.maxFlights && (!g.narrow() || s.narrowFlights < 2+f.count/narrowGroups)
}

func (f *Fetcher) replyBytes(g *group) int {
	if !g.narrow() {
		return wideReplyBytes
	}
	return min(max(2*f.liveBytes/max(f.count, 1), narrowReplyBytes), wideReplyBytes)
}

// mayStillCome reports whether a frame is probably only late, so that asking for it would add to whatever delays it.
// A group's frames come in order, so one is lost if a later one has come. One that is missing when nearly all
// other groups' have come is worth asking for too. When many are missing, the link or the machines are slow.
func (f *Fetcher) mayStillCome(now node.Now, g *group, s reading.Second) bool {
	lostWithPartner := g.relayed && f.partner == ""
	if !g.subscribed || lostWithPartner || s <= g.newest {
		return false
	}
	if now.Mono < g.waitsUntil {
		return true // its station says so
	}
	if now.Mono-g.lastDelivery > lostAfter {
		return false
	}
	a := f.arrivalsOf(s)
	exception := a.second == s && f.few(f.count-a.groups)
	return !exception || g.narrow() && !f.Silent(now, g.id)
}
