package load

import (
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/client"
)

// promptTries is how many stations a reading is offered to without a pause: its own and two neighbours.
// Until its second is sealed every moment counts; after that a resend only finds out what happened.
const promptTries = 3

// A station that says unknown at once is short of capacity. When several in a row have, asking again soon
// would only add to their load, so the pause is this long, and then twice and four times as long.
const atOnce, afterRefusals = 500 * time.Millisecond, 4 * time.Second

// A parcel is some of a lot's readings that travel together.
type parcel struct {
	lot     *StationSecond
	indexes []int32
	due     time.Time
	tries   int // its place on the route of the lot's station
	sent    time.Time
	refused int  // times in a row
	echo    bool // it is of second copies, whose waits are not counted
}

// settle takes a station's verdicts, and sends on the readings that they leave open.
func (p parcel) settle(verdicts []client.ReadingStatus) {
	var open []int32
	p.lot.mu.Lock()
	for i, index := range p.indexes {
		fate := p.lot.Statuses[index].With(verdicts[i])
		p.lot.Statuses[index] = fate
		if fate.Doubtful() && verdicts[i] != client.Expired {
			open = append(open, index)
		}
	}
	p.lot.mu.Unlock()
	p.lot.sender.noteVerdicts(p, len(open))
	if p.indexes = open; len(open) == 0 {
		p.lot.letGo()
		return
	}
	if p.refused++; time.Since(p.sent) > atOnce {
		p.refused = 0
	}
	p.sendOn()
}

// sendOn offers the parcel to the next station on its route, or gives it up.
func (p parcel) sendOn() {
	s := p.lot.sender
	if s.stopped.Err() != nil || time.Since(p.due) > s.target.horizon() {
		s.noteGivenUp(p)
		p.lot.letGo()
		return
	}
	p.tries++
	route := s.target.route(p.lot.Station)
	next := s.links[route[p.tries%len(route)]]
	send := func() {
		p.sent = time.Now()
		next.post(p)
		next.flush()
	}
	switch beyond := p.refused - promptTries - 1; {
	case p.tries < promptTries:
		send()
	case beyond >= 0 && !s.NoBackoff:
		pause := afterRefusals << min(beyond, 2)
		time.AfterFunc(pause/2+rand.N(pause/2), send)
	default:
		time.AfterFunc(min(tick<<min(p.tries-promptTries, 8), time.Second), send)
	}
}
