// Package load sends traffic to a running cluster, as its vehicles and their radios would.
//
// The load is open-loop: readings go out when they are due, whether or not earlier ones have been acknowledged, and
// latency is counted from when they were due. A slow cluster therefore gets no relief. Every 50 ms each station is sent
// one batch of the readings that have reached it since the last. A reading whose station is down or silent, or answers unknown,
// goes to a neighbour at once, and then to each neighbour in turn until it has a final status or is too old to be
// looked up.
package load

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	tick           = 50 * time.Millisecond
	ticksPerSecond = int(time.Second / tick)

	// maxPacers is the number of phases of a tick over which stations are spread.
	maxPacers = 10

	// A station acknowledges in every round. It counts as silent when it is this late.
	silenceMargin = 150 * time.Millisecond

	// Forever is the end of a load that lasts until it is stopped.
	Forever reading.Second = math.MaxInt64 / 1000
)

// A Load is what to send, and when.
type Load struct {
	Source     Source
	Stations   []int          // whose traffic to send, by index in the city file; nil for all
	First, End reading.Second // the seconds [First, End)

	// Done, if set, is given each StationSecond once no more acks will come for it. Calls may be concurrent, and must not
	// keep their argument.
	Done func(*StationSecond)
}

// A Source fills in an empty StationSecond, whose Station and Second are set. It is called concurrently.
type Source func(*StationSecond)

// A Sender sends loads to one cluster.
type Sender struct {
	// NoBackoff, if set before Run, resends every second at least, however often stations refuse.
	NoBackoff bool

	target      *Target
	connections []*connection
	done        func(*StationSecond)

	stopped  context.Context // when it ends, nothing more is dialled or resent
	stop     context.CancelFunc
	pending  sync.WaitGroup // counts the StationSeconds that are not done
	dialling sync.WaitGroup

	mu     sync.Mutex
	totals Totals
}

// NewSender makes no connection yet.
func NewSender(target *Target, options client.SendOptions) *Sender {
	if options.Timeout == 0 {
		options.Timeout = 5 * time.Second
	}
	if options.Silence == 0 {
		options.Silence = time.Duration(target.City.CommitMS)*time.Millisecond + silenceMargin
	}
	s := &Sender{target: target, totals: Totals{Acks: latency.Histogram{}, Lag: latency.Histogram{}}}
	s.stopped, s.stop = context.WithCancel(context.Background())
	for i, url := range target.URLs {
		s.connections = append(s.connections, &connection{sender: s, station: i, url: url, options: options})
	}
	return s
}

// Dial discovers a running cluster's stations, and returns a Sender that is connected to them.
func Dial(ctx context.Context, options client.Options) (*Sender, error) {
	target, err := Discover(ctx, options)
	if err != nil {
		return nil, err
	}
	s := NewSender(target, client.SendOptions{Token: options.Token, TLS: options.TLS})
	if err := s.Connect(nil); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// City is the city of the cluster that s sends to.
func (s *Sender) City() *city.City { return s.target.City }

// Connect dials some stations (nil for all) and their nearest neighbours, so that the first readings
// do not wait for that. It fails only if none of them can be reached.
func (s *Sender) Connect(stations []int) error {
	var needed []*connection
	for _, i := range s.orAll(stations) {
		for _, near := range s.target.route(i)[:immediateTries] {
			s.connections[near].connected()
			needed = append(needed, s.connections[near])
		}
	}
	s.dialling.Wait()
	var err error
	for _, c := range needed {
		if err = c.failure(); err == nil {
			break
		}
	}
	return err
}

func (s *Sender) orAll(stations []int) []int {
	if stations == nil {
		for i := range s.connections {
			stations = append(stations, i)
		}
	}
	return stations
}

// Run sends one load, and returns when every reading has a final status or is given up. If ctx
// ends first it sends nothing new, and waits a moment for outstanding acks.
func (s *Sender) Run(ctx context.Context, load Load) {
	s.done = load.Done
	stations := s.orAll(load.Stations)
	pacers := make([]pacer, min(len(stations), maxPacers))
	for i, station := range stations {
		p := &pacers[i%len(pacers)]
		p.feeds = append(p.feeds, feed{connection: s.connections[station]})
		s.connections[station].paced.Store(true)
	}
	const lastWait = 3 * time.Second
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastWait, s.Close) })()
	var pacing sync.WaitGroup
	for i := range pacers {
		pacers[i].sender = s
		pacers[i].load = load
		pacers[i].phase = tick * time.Duration(i) / time.Duration(len(pacers))
		pacing.Go(func() { pacers[i].run(ctx) })
	}
	pacing.Wait()
	s.pending.Wait()
}

// Close drops the connections.
func (s *Sender) Close() {
	s.stop()
	for _, c := range s.connections {
		c.close()
	}
}

// A pacer sends the traffic of some stations, on the ticks of one phase.
type pacer struct {
	sender *Sender
	load   Load
	phase  time.Duration
	feeds  []feed
}

// A feed is the seconds of traffic that one station is being sent, oldest first.
type feed struct {
	connection *connection
	seconds    []*StationSecond
}

func (p *pacer) run(ctx context.Context) {
	defer p.finish()
	origin := time.UnixMilli(p.load.First.Millis()).Add(p.phase)
	for n := -ticksPerSecond; ; n++ {
		due := origin.Add(time.Duration(n) * tick)
		if !SleepUntil(ctx, due) {
			return
		}
		busy := false
		for i := range p.feeds {
			busy = p.feeds[i].send(due) || busy
		}
		if n > 0 {
			p.sender.noteLag(time.Since(due))
		}
		// Each second is made during the one before, a few stations at each tick.
		next := p.load.First + reading.Second((n+ticksPerSecond)/ticksPerSecond)
		if next >= p.load.End && !busy {
			return
		}
		for i := (n + ticksPerSecond) % ticksPerSecond; i < len(p.feeds) && next < p.load.End; i += ticksPerSecond {
			p.feeds[i].seconds = append(p.feeds[i].seconds, p.sender.newSecond(p.load.Source, p.feeds[i].connection.station, next, p.phase))
		}
	}
}

// send sends the readings that are due at a tick, and reports whether there will be more.
func (f *feed) send(due time.Time) bool {
	f.seconds = slices.DeleteFunc(f.seconds, func(s *StationSecond) bool { return !s.enqueueDue(f.connection, due) })
	f.connection.flush()
	return len(f.seconds) > 0
}

// finish releases what will now never be sent, and sends what other pacers left in the stations' queues.
func (p *pacer) finish() {
	for _, f := range p.feeds {
		for _, s := range f.seconds {
			s.unref()
		}
		f.connection.paced.Store(false)
		f.connection.flush()
	}
}

// SleepUntil waits for a time, and reports false if ctx ends first.
func SleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
