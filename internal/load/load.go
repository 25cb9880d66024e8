// Package load sends traffic to a running cluster, as its vehicles and their radios would.
//
// The load is open-loop: readings go out when they are due, whether or not earlier ones have been acknowledged, and
// latency is counted from when they were due. A slow cluster therefore gets no relief. Every 50 ms each station is sent
// one batch of the readings that have reached it since the last, by a client.Sender of its own, which does the resending.
package load

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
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

	// maxHeld is how many unsettled readings are kept for one station: over two minutes of a supplier that sends 100,000 a second.
	maxHeld = 1 << 24

	// Forever is the end of a load that lasts until it is stopped.
	Forever reading.Second = math.MaxInt64 / 1000
)

// A Load is what to send, and when.
type Load struct {
	Source     Source
	Stations   []int          // whose traffic to send, by index in the city file; nil for all
	First, End reading.Second // the seconds [First, End)
	Ahead      reading.Second // how long before a second's start its first readings may be sent

	// ResendShedFor is how long readings that were shed are sent again, which a client.Sender does only in a city with a late_s.
	ResendShedFor time.Duration

	// Parts is in how many parts the Source gives a station's second, by default one. Each is held in memory until its last reading is settled.
	Parts int

	// Done, if set, is given each StationSecond once no more acks will come for it. Calls may be concurrent, and must not
	// keep their argument.
	Done func(*StationSecond)
}

// A Source fills in an empty StationSecond, whose Station, Second and Part are set. It is called concurrently.
type Source func(*StationSecond)

// A Sender sends loads to one cluster.
type Sender struct {
	target  *Target
	feeds   []*feed // in the order of the city's stations
	done    func(*StationSecond)
	pending sync.WaitGroup // counts the StationSeconds that are not done

	resendShedFor time.Duration

	mu     sync.Mutex
	totals Totals
}

// NewSender makes no connection yet. The options that depend on the city's settings are filled in.
func NewSender(target *Target, options client.SendOptions) *Sender {
	options.Timeout = cmp.Or(options.Timeout, 5*time.Second)
	options.Silence = cmp.Or(options.Silence, time.Duration(target.City.CommitMS)*time.Millisecond+silenceMargin)
	options.Grace = target.City.Schedule.First()
	options.ReportGrace, options.NoHeadingFill = true, true
	options.MaxHeld = cmp.Or(options.MaxHeld, maxHeld)
	options.GiveUpAfter = time.Duration(target.City.Schedule.Horizon()) * time.Second
	s := &Sender{target: target, totals: Totals{Acks: latency.Histogram{}, Lag: latency.Histogram{}, Delayed: map[int]int64{}}}
	for i := range target.URLs {
		sender, _ := client.NewSender(target.urlsFor(i), options) // it fails only if none of those has joined
		s.feeds = append(s.feeds, &feed{sender: sender})
	}
	return s
}

// Dial discovers a running cluster's stations, and returns a Sender that is connected to them. It follows stations that move, until ctx ends.
func Dial(ctx context.Context, options client.Options) (*Sender, error) {
	target, err := Discover(ctx, options)
	if err != nil {
		return nil, err
	}
	s := NewSender(target, client.SendOptions{Token: options.Token, TLS: options.TLS, NoRouting: true, MaxHeld: max(maxHeld/len(target.URLs), 1<<19)})
	if err := s.Connect(ctx, nil); err != nil {
		s.Close()
		return nil, err
	}
	go s.Follow(ctx, options)
	return s, nil
}

// Follow sends to the stations that the cluster names from time to time, until ctx ends.
func (s *Sender) Follow(ctx context.Context, options client.Options) {
	moved := *s.target
	FollowCity(ctx, options, func(c api.City) {
		if urls := URLsOf(c); len(urls) == len(moved.URLs) && !slices.Equal(urls, moved.URLs) {
			moved.URLs = urls
			for i, f := range s.feeds {
				if f.sender != nil {
					_ = f.sender.SetStations(moved.urlsFor(i)) // given no stations, the sender keeps its old list
				}
			}
		}
	})
}

// SetCity has every station's readings go to their writers, as [client.Sender.SetCity] does.
func (s *Sender) SetCity(c api.City) {
	for _, f := range s.feeds {
		if f.sender != nil {
			_ = f.sender.SetCity(c) // On an error, the sender keeps the old city.
		}
	}
}

// SendFirstBy has every reading go by another way, and only its resends by the binary stream. It must be called before Run.
func (s *Sender) SendFirstBy(submit func(station int, readings []client.Reading, settled func([]client.ReadingStatus))) {
	for i, f := range s.feeds {
		f.first = func(readings []client.Reading, settled func([]client.ReadingStatus)) { submit(i, readings, settled) }
	}
}

// City is the city of the cluster that s sends to.
func (s *Sender) City() *city.City { return s.target.City }

// Connect dials for some stations (nil for all), so that the first readings do not wait for that.
// It fails only if none of them has a station to send to.
func (s *Sender) Connect(ctx context.Context, stations []int) error {
	var reached atomic.Bool
	var failure atomic.Pointer[error]
	var dialling sync.WaitGroup
	failure.Store(new(errors.New("no station has joined the cluster")))
	for _, i := range s.orAll(stations) {
		if sender := s.feeds[i].sender; sender != nil {
			dialling.Go(func() {
				if err := sender.Connect(ctx); err != nil {
					failure.Store(&err)
				} else {
					reached.Store(true)
				}
			})
		}
	}
	dialling.Wait()
	if reached.Load() {
		return nil
	}
	return *failure.Load()
}

func (s *Sender) orAll(stations []int) []int {
	if stations == nil {
		for i := range s.feeds {
			stations = append(stations, i)
		}
	}
	return stations
}

// Run sends one load, and returns when every reading has a final status or is given up. If ctx
// ends first it sends nothing new, and waits a moment for outstanding acks.
func (s *Sender) Run(ctx context.Context, load Load) {
	s.done = load.Done
	s.resendShedFor, load.Parts = load.ResendShedFor, max(1, load.Parts)
	stations := s.orAll(load.Stations)
	pacers := make([]pacer, min(len(stations), maxPacers))
	for i, station := range stations {
		p := &pacers[i%len(pacers)]
		p.stations = append(p.stations, station)
		s.feeds[station].paced.Store(true)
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
	for _, f := range s.feeds {
		if f.sender != nil {
			f.sender.Close()
		}
	}
}

// A pacer sends the traffic of some stations, on the ticks of one phase.
type pacer struct {
	sender   *Sender
	load     Load
	phase    time.Duration
	stations []int

	coming []*StationSecond // for each part of each station
	making sync.WaitGroup
}

// takeComing gives the feeds the seconds that have been made for them.
func (p *pacer) takeComing() {
	p.making.Wait()
	for _, s := range p.coming {
		if s != nil {
			f := p.sender.feeds[s.Station]
			f.seconds = append(f.seconds, s)
		}
	}
	p.coming = make([]*StationSecond, len(p.stations)*p.load.Parts)
}

func (p *pacer) run(ctx context.Context) {
	defer p.finish()
	origin := time.UnixMilli((p.load.First - p.load.Ahead).Millis()).Add(p.phase)
	for n := -ticksPerSecond; ; n++ {
		due := origin.Add(time.Duration(n) * tick)
		if !SleepUntil(ctx, due) {
			return
		}
		if n%ticksPerSecond == 0 {
			p.takeComing()
		}
		busy := false
		for _, station := range p.stations {
			busy = p.sender.feeds[station].send(due) || busy
		}
		if n > int(p.load.Ahead)*ticksPerSecond {
			p.sender.noteLag(time.Since(due))
		}
		// Each second is made during the one before, a few stations at each tick. A busy station's can take longer than a tick.
		next := p.load.First + reading.Second((n+ticksPerSecond)/ticksPerSecond)
		if next >= p.load.End && !busy {
			return
		}
		for i := (n + ticksPerSecond) % ticksPerSecond; i < len(p.stations) && next < p.load.End; i += ticksPerSecond {
			p.making.Go(func() {
				for part := range p.load.Parts {
					p.coming[i*p.load.Parts+part] = p.sender.newSecond(p.load, p.stations[i], part, next, p.phase)
				}
			})
		}
	}
}

// finish releases what will now never be sent, and sends what other pacers left in the stations' queues.
func (p *pacer) finish() {
	p.takeComing()
	for _, station := range p.stations {
		f := p.sender.feeds[station]
		for _, s := range f.seconds {
			s.unref()
		}
		f.seconds = nil
		f.paced.Store(false)
		f.flush()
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
