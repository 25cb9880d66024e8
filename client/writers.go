package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/batch"
	"github.com/gridline/gridline/internal/model/city"
)

// Any station takes any reading, but forwards it unless it is the writer of the reading's shard. So a sender that knows the writers has
// a route to each. What it knows is only a hint: if that is stale, or a writer cannot be reached, readings are forwarded as before.

const (
	// A sender asks for the writers once it is given routedRate readings a second. For fewer, more connections would cost more than forwarding.
	routedRate = 5000
	// It asks again after writersLast, or after noWritersLast if the station named none.
	writersLast, noWritersLast = 2 * time.Second, time.Minute
	mostWritersBytes           = 512 * city.MaxShards
	// After a writer and its backup, a route lists standIns nearby stations. Then come farStandIns stations from
	// all over the city, since a whole district may be down while its groups have moved elsewhere.
	standIns, farStandIns = 4, 4
)

// routing is what a Sender knows of the writers.
type routing struct {
	byWriter map[string]*route // by its first URL
	known    *places           // the same as the sender's places, once those are set

	told         bool // SetCity was called, so the sender need not ask
	asking       bool
	askAt        time.Time
	given        int // readings
	countedSince time.Time
}

// SetCity has the sender route by a description from [Client.City], which the caller should renew every few seconds. Each reading then goes to the
// station that saves it. A sender does that by itself in a data centre. This is for a feed from all over a city whose stations are at the roadside.
func (s *Sender) SetCity(c api.City) error {
	s.lock()
	defer s.unlock()
	s.told = true
	return s.setWriters(api.Writers{BBox: c.BBox, CellM: c.CellM, Stations: c.Stations})
}

// noteGiven counts readings, and asks for the writers when that is due.
func (s *Sender) noteGiven(now time.Time, readings int) {
	if now.Sub(s.countedSince) > writersLast {
		s.given, s.countedSince = 0, now
	}
	s.given += readings
	busy := s.given >= int(routedRate*writersLast.Seconds())
	if s.options.NoRouting || s.told || s.asking || now.Before(s.askAt) || !busy {
		return
	}
	s.asking = true
	go s.askForWriters()
}

func (s *Sender) askForWriters() {
	ctx, cancel := context.WithTimeout(s.ctx, 5*writersLast)
	defer cancel()
	var writers api.Writers
	err := s.Connect(ctx)
	s.lock()
	link := s.own.pick(time.Now(), nil)
	s.unlock()
	if err == nil && link != nil {
		writers, err = fetchWriters(ctx, link.url, s.options)
	}
	s.lock()
	defer s.unlock()
	s.asking, s.askAt = false, time.Now().Add(writersLast)
	if err == nil && link != nil && !s.told && s.setWriters(writers) != nil {
		s.askAt = time.Now().Add(noWritersLast)
	}
}

// fetchWriters returns the zero value if the station names none. The request takes the way of a stream, which obeys no HTTP_PROXY.
func fetchWriters(ctx context.Context, station string, o SendOptions) (writers api.Writers, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(station, "/")+batch.WritersPath, nil)
	if err != nil {
		return writers, err
	}
	if o.Token != "" {
		request.Header.Set("Authorization", "Bearer "+o.Token)
	}
	reply, err := (&http.Transport{TLSClientConfig: o.TLS.Clone(), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return writers, err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		err = json.NewDecoder(io.LimitReader(reply.Body, mostWritersBytes)).Decode(&writers)
	}
	return writers, err
}

// setWriters gives each writer a route, and dials it.
func (s *Sender) setWriters(w api.Writers) error {
	c, err := s.known.cityOf(w)
	if err != nil {
		return fmt.Errorf("the city: %w", err)
	}
	old := s.byWriter
	s.byWriter, s.known = map[string]*route{}, &places{city: c, routes: []*route{s.own}}
	numbers := map[string]int32{}
	for i := range w.Stations {
		urls := s.routeFor(c, w.Stations, i)
		if len(urls) == 0 {
			s.known.routeOf = append(s.known.routeOf, 0)
			continue
		}
		writer := urls[0]
		if s.byWriter[writer] == nil {
			r := old[writer]
			if r == nil {
				r = &route{Sender: s}
			}
			delete(old, writer)
			r.cluster = w.Cluster
			r.setStations(urls)
			r.pick(time.Now(), nil)
			s.byWriter[writer], numbers[writer] = r, int32(len(s.known.routes))
			s.known.routes = append(s.known.routes, r)
		}
		s.known.routeOf = append(s.known.routeOf, numbers[writer])
	}
	for _, r := range old { // What still waits in them goes by the sender's own stations.
		r.setStations(nil)
	}
	if s.places.Load() != nil {
		s.places.Store(s.known)
	}
	return nil
}

// routeFor returns the URLs for the i'th shard's readings, in order of preference. A sender that was given https uses nothing less.
func (s *Sender) routeFor(c *city.City, stations []api.CityStation, i int) (urls []string) {
	secure := strings.HasPrefix(s.own.links[0].url, "https:")
	add := func(url string) {
		if isStationURL(url) && !slices.Contains(urls, url) && (!secure || strings.HasPrefix(url, "https:")) {
			urls = append(urls, url)
		}
	}
	add(stations[i].WriterURL)
	add(stations[i].BackupURL)
	add(stations[i].URL)
	for _, id := range c.Nearest(c.Stations[i].ID, standIns) {
		near, _ := c.Index(id)
		add(stations[near].URL)
	}
	for k := 1; k <= farStandIns; k++ {
		add(stations[(i+k*len(stations)/(farStandIns+1))%len(stations)].URL)
	}
	return urls
}

// beginRouting is called when the first writer has been reached. From then on readings are divided among the writers' routes. So are the
// unsent attempts that wait for the sender's own stations, since a large submission may be among them.
func (s *Sender) beginRouting() {
	s.places.Store(s.known)
	now, waiting := time.Now(), s.own.waiting.attempts
	s.own.waiting = waitingList{}
	for _, a := range waiting {
		if a.tries > 0 {
			s.own.waiting.add(a)
			continue
		}
		for _, share := range s.divide(a.submission, a.stock, a.indexes, s.liveFrom(now)) {
			share.route.start(now, share.attempt)
		}
		s.finish(a.submission)
	}
}
