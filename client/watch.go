package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/resume"
)

const (
	probeEvery     = time.Second // how often a subscription on an isolated gateway tries the others
	defaultSilence = 200 * time.Millisecond
	maxSilence     = 10 * time.Second
	retryPause     = 100 * time.Millisecond // after every gateway has been tried
	// A query that has been silent for longer than the longest refresh, grace and patience was deleted.
	forgetAfterMS = 9 * 3600 * 1000
	// Thousands of connections at once would overflow a gateway's queue, and time out together.
	maxMoving = 256
	// maxPositions is how many queries' positions fit in one request, with ids of 200 bytes.
	maxPositions = 1 << 16
)

// WatchOptions choose the answers of a Subscription.
type WatchOptions struct {
	Queries []string // none means all of them, later ones too
	AfterMS int64    // start with the windows that end after this time; 0 starts with the next to be answered

	// DueAfterMS is like AfterMS, but a query that waits for late readings starts earlier by that wait. So it gives what a subscription since then would have had.
	DueAfterMS int64

	// Selector, in place of Queries, follows each query for as long as its labels match.
	Selector string

	// Segments, BBox, Search and Selector choose among the segments of queries on a network. Without
	// Queries, setting one of the first three leaves out every query that is on no network.
	Segments []string
	BBox     *[4]float64 // west, south, east, north
	Search   string      // words that a segment's name or id must contain

	// AfterMSOf has the end of the last window that an earlier subscription received of each query, so that none is repeated.
	AfterMSOf map[string]int64

	// Columns has the answers sent in compressed columns, which suits a subscriber of thousands of queries: they
	// take far fewer bytes, and are read several times faster.
	Columns bool

	// Silence is how long a gateway may say nothing, while an answer is due, before another is tried. The default is 200 ms.
	// It should be well above the round trip; if it is not, it doubles until the subscription holds.
	Silence time.Duration
	// Moved, if set, is told each time that the subscription leaves a gateway or fails to reach one, and why.
	Moved func(from string, why error)
}

// A Subscription yields every window of its queries once and in order, whichever gateways fail.
// Only Close may be called while Next is under way.
type Subscription struct {
	client  *Client
	options WatchOptions
	ctx     context.Context
	cancel  context.CancelFunc

	at       int // the gateway in use
	link     *link
	links    int // how many it has had, with this one
	silence  time.Duration
	probedAt time.Time // when the other gateways were last tried, because this one is isolated

	brief bool // until a gateway accepts, requests leave out the positions, since the token's limits have refused them

	lastID []byte
	parser parser // also remembers where each query is
}

// Watch subscribes to answers, and returns once a gateway has accepted. The subscription lasts until ctx ends.
func (c *Client) Watch(ctx context.Context, o WatchOptions) (*Subscription, error) {
	o.Silence = cmp.Or(o.Silence, defaultSilence)
	if len(c.options.API) == 1 {
		o.Silence = max(o.Silence, maxSilence) // there is nowhere better to go
	}
	s := &Subscription{client: c, options: o, silence: o.Silence}
	if o.DueAfterMS > 0 {
		s.lastID = strconv.AppendInt(nil, o.DueAfterMS, 10)
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	err := c.anyGateway(ctx, func(gatewayURL string) error { return s.connect(gatewayURL, c.options.Timeout, false) })
	if err != nil {
		s.cancel()
		return nil, err
	}
	return s, nil
}

// Next waits for the next answer, which the caller may keep. It goes on trying gateways
// for as long as none serves. It returns io.EOF when all the queries named have been deleted.
func (s *Subscription) Next() (api.Answer, error) {
	for {
		if s.link == nil {
			if err := s.reconnect(); err != nil {
				return api.Answer{}, err
			}
		}
		var a api.Answer
		switch fresh, err := s.read(&a); {
		case err != nil:
			s.leave(err)
		case fresh:
			return a, nil
		}
	}
}

// NextBatch is Next for a caller that handles many answers at a time. It appends the next answer to batch, and with Columns all that came with it.
func (s *Subscription) NextBatch(batch []api.Answer) ([]api.Answer, error) {
	a, err := s.Next()
	if err != nil {
		return batch, err
	}
	batch = append(batch, a)
	if !s.link.buffered() {
		return batch, nil
	}
	first := len(batch)
	batch = s.link.columns.ReadAll(batch)
	kept := first
	for i := first; i < len(batch); i++ {
		if !s.isNew(s.parser.name(s.link.columns.Query(len(batch)-1-i), &batch[i]), &batch[i]) {
			continue
		}
		if kept < i {
			batch[kept] = batch[i]
		}
		kept++
	}
	return batch[:kept], nil
}

// Close ends the subscription.
func (s *Subscription) Close() { s.cancel() }

// read takes the next piece of the stream, and reports whether that was a new answer.
func (s *Subscription) read(a *api.Answer) (fresh bool, err error) {
	q, isolated, err := s.link.read(&s.parser, a)
	if isolated && time.Since(s.probedAt) > probeEvery {
		s.leaveIsolated()
	}
	if q == nil {
		return false, err
	}
	return s.isNew(q, a), nil
}

// isNew moves a query's position past one of its answers, and reports whether the caller has yet to have that.
func (s *Subscription) isNew(q *seenQuery, a *api.Answer) bool {
	switch {
	case s.link.positioned || q.caughtUpOn == s.links:
		return q.last.Advance(a)
	case q.last.EndMS == 0 && !resume.Trim(a, s.options.AfterMSOf[q.id]), !q.last.AdvanceUnstated(a):
		return false
	}
	q.caughtUpOn = s.links
	return true
}

// leaveIsolated moves to a gateway that is not isolated. If all are, no gateway can do better, so it stays and takes the gaps.
func (s *Subscription) leaveIsolated() {
	gateways := s.client.options.API
	old := s.link
	from := s.at
	for i := 1; i < len(gateways) && s.link == old; i++ {
		if s.connect(gateways[(from+i)%len(gateways)], s.timeToAccept(), true) == nil {
			old.close()
			s.moved(from, errIsolated)
		}
	}
	s.probedAt = time.Now()
}

func (s *Subscription) timeToAccept() time.Duration {
	return 2*s.silence + time.Duration(len(s.parser.queries))*10*time.Microsecond
}

func (s *Subscription) leave(why error) {
	s.link.close()
	switch {
	case time.Since(s.link.opened) > 20*s.silence:
		s.silence = s.options.Silence
	case errors.Is(why, errSilent):
		s.silence = max(s.options.Silence, min(2*s.silence, maxSilence))
	default:
		// Move on at once from the first failure, but do not spin among gateways that all accept and then fail.
		if s.link.resumed && time.Since(s.link.opened) < retryPause {
			s.pause()
		}
	}
	s.link = nil
	s.moved(s.at, why)
}

func (s *Subscription) moved(from int, why error) {
	if s.options.Moved != nil && s.ctx.Err() == nil {
		s.options.Moved(s.client.options.API[from], why)
	}
}

func (s *Subscription) pause() {
	select {
	case <-time.After(retryPause):
	case <-s.ctx.Done():
	}
}

// reconnect tries the gateways in turn, and gives each more time on each pass.
func (s *Subscription) reconnect() error {
	gateways := s.client.options.API
	limit := s.timeToAccept()
	refusals := 0
	for tries := 1; s.ctx.Err() == nil; tries++ {
		err := s.tryNext(limit, tries == 1)
		problem, refused := errors.AsType[*api.Problem](err)
		notFound := refused && problem.Status == http.StatusNotFound
		if notFound && len(problem.Errors) > 0 { // A proxy's names no field.
			return io.EOF
		}
		// A gateway may not have heard of a new token.
		refusals++
		if StatusOf(err) != http.StatusUnauthorized {
			refusals = 0
		}
		// The token's limit may be taken up by streams that have been left, of which the gateway has yet to learn.
		if final(err) && !notFound && StatusOf(err) != http.StatusTooManyRequests && (refusals == 0 || refusals == len(gateways)) {
			return err
		}
		s.moved(s.at, err)
		if tries%len(gateways) == 0 {
			s.pause()
			limit = min(2*limit, s.client.options.Timeout)
		}
	}
	return s.ctx.Err()
}

// tryNext waits for its turn to connect, and tries the next gateway. The first try goes to a gateway that has served the client meanwhile, if any has.
func (s *Subscription) tryNext(limit time.Duration, first bool) error {
	c := s.client
	select {
	case c.moving <- struct{}{}:
		defer func() { <-c.moving }()
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
	if served := int(c.current.Load()); first && served != s.at {
		s.at = served
	} else {
		s.at = (s.at + 1) % len(c.options.API)
	}
	err := s.connect(c.options.API[s.at], limit, false)
	if err == nil {
		c.current.Store(int64(s.at))
	}
	return err
}

// positioned reports whether a request has room for the position of each query.
func (s *Subscription) positioned() bool {
	return !s.brief && len(s.parser.queries) <= maxPositions && len(s.options.AfterMSOf) <= maxPositions
}

// request says where to start. A position for each query makes resuming exact and cheap: a query that is minutes behind does not
// make the gateway repeat other queries' answers. With too many queries for that, the repeats are dropped here.
func (s *Subscription) request(unlessIsolated bool) ([]byte, error) {
	r := api.WatchRequest{
		Queries:        s.options.Queries,
		Selector:       s.options.Selector,
		Segments:       s.options.Segments,
		Search:         s.options.Search,
		LastEventID:    string(s.lastID),
		KeepAliveMS:    int(min(max(s.silence.Milliseconds()/4, 20), 60000)),
		Pauses:         len(s.client.options.API) > 1,
		UnlessIsolated: unlessIsolated,
	}
	if s.options.Columns {
		r.Format = api.ArrowFormat
	}
	if s.options.BBox != nil {
		r.BBox = s.options.BBox[:]
	}
	if s.options.AfterMS != 0 {
		r.AfterMS = &s.options.AfterMS
	}
	if !s.positioned() {
		if r.AfterMS == nil && s.options.DueAfterMS == 0 && len(s.options.AfterMSOf) > 0 {
			r.AfterMS = new(slices.Min(slices.Collect(maps.Values(s.options.AfterMSOf))))
		}
		return json.Marshal(r)
	}
	r.AfterMSOf, r.GenerationOf = make(map[string]int64, len(s.parser.queries)), make(map[string]uint64, len(s.parser.queries))
	maps.Copy(r.AfterMSOf, s.options.AfterMSOf)
	for _, q := range s.parser.queries {
		if q.last.EndMS != 0 {
			r.AfterMSOf[q.id], r.GenerationOf[q.id] = q.last.EndMS, q.last.Generation
		}
	}
	return json.Marshal(r)
}

func (s *Subscription) connect(gatewayURL string, limit time.Duration, unlessIsolated bool) error {
	body, err := s.request(unlessIsolated)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	l := &link{ctx: ctx, cancel: cancel, silence: s.silence, resumed: len(s.lastID) > 0, positioned: s.positioned(), lastID: &s.lastID}
	at := slices.Index(s.client.options.API, gatewayURL)
	l.watchdog = &watchdog{heard: &s.client.heard[at], giveUp: func() { cancel(errSilent) }}
	l.watchdog.start(0, limit)
	reply, err := s.client.request(ctx, http.MethodPost, gatewayURL+"/v1/answers", body, "zstd")
	l.watchdog.stop(err == nil)
	if err != nil {
		cancel(nil)
		overLimit := StatusOf(err) == http.StatusRequestEntityTooLarge || StatusOf(err) == http.StatusTooManyRequests
		if overLimit && l.positioned && len(s.parser.queries)+len(s.options.AfterMSOf) > 0 {
			s.brief = true
			return s.connect(gatewayURL, limit, unlessIsolated)
		}
		return err
	}
	l.begin(reply, cmp.Or(len(s.options.Queries), maxPositions))
	s.link, s.links, s.brief = l, s.links+1, false
	s.lastID = append(s.lastID[:0], reply.header.Get(api.StartHeader)...)
	for s.client.options.API[s.at] != gatewayURL {
		s.at = (s.at + 1) % len(s.client.options.API)
	}
	return nil
}
