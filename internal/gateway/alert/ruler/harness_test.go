package ruler

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	s = time.Second

	jam, free  reading.Speed = 100, 2000
	unanswered reading.Speed = 0 // the window is incomplete
	deserted   reading.Speed = 1 // the window is empty
)

// A world is real gateways and rulers in simulated time, around a scripted leader, merger and receiver.
type world struct {
	*sim.World
	testing.TB
	view     view.View
	hosts    []*host
	files    memfiles.Store
	speed    func(query string) reading.Speed
	batches  []*wire.Answers
	ask      Asker
	shelves  bool // gateways have disks
	longest  int  // Config.LongOutbox
	heard    []alert.Notification
	heardAt  []time.Duration
	written  int // bytes
	writes   int
	maxBytes int // of a record, or 0
	largest  int // post, in bytes

	matchesOf func(owner string) int

	leaderAway, hookDown, storeAway bool
	storeFull                       bool   // it can be read, but takes no file
	waiting                         bool   // the merger has no window to answer
	afterRecord                     func() // is called after each that an owner has written
}

type host struct {
	*sim.Host
	node.Env
	*world
	view    view.View
	gateway *gateway.Gateway
	ruler   *Ruler
	now     node.Now
	shelf   memfiles.Store
	cut     bool // off from the merger
	noHook  bool // it cannot reach the receiver
}

func newWorld(t testing.TB, queries ...string) *world {
	w := &world{World: sim.New(1), TB: t, speed: func(string) reading.Speed { return free }}
	w.files.Before = func(call, _ string) error {
		if w.storeAway || w.storeFull && call == "write" {
			return errors.New("the store is away")
		}
		return nil
	}
	u := &view.Update{Cluster: &view.Cluster{ID: "test", Version: version.Second, City: city.File{BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, RetentionS: 600}}}
	u.Nodes.Put, u.Queries.Put = map[string]view.Node{"merger": {Role: view.Merger}}, map[string]*view.Query{}
	for i, id := range queries {
		u.Queries.Put[id] = &view.Query{
			ID: id, Key: uint64(i + 1), FirstEnd: sim.StartTime + 1, Request: []byte(`{"labels": {"road": "main"}}`),
			Spec: view.Spec{Quantiles: []float64{0.5}, Window: 1, Refresh: 1},
		}
	}
	w.commit(u)
	w.After(s/2, func() { w.Every(s, w.answer) })
	w.Run(s)
	return w
}

func numbered(n int) (ids []string) {
	for i := range n {
		ids = append(ids, fmt.Sprint("road-", i))
	}
	return ids
}

func (w *world) commit(u *view.Update) {
	u.Since, u.Revision = w.view.Revision, w.view.Revision+1
	w.must(w.view.Apply(u))
	for _, h := range w.hosts {
		h.apply(u)
	}
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) put(key string, value []byte) {
	var u view.Update
	if len(value) == 0 {
		u.Records.Drop = []string{key}
	} else {
		u.Records.Put = map[string][]byte{key: value}
	}
	w.commit(&u)
}

// addRule makes a rule for jams. It is on the selector road=main unless it names a query.
func (w *world) addRule(id string, r api.Rule) {
	if r.Query == "" {
		r.Selector = "road=main"
	}
	r.Quantile, r.BelowMPS, r.Webhook = 0.5, new(4.0), "http://receiver/"
	record, _ := json.Marshal(alert.Rule{ID: id, CreatedMS: w.Millis() - 1, Rule: r})
	w.put(control.RulePrefix+id, record)
}

func answerAt(key uint64, end reading.Second, speed reading.Speed) answer.Answer {
	if speed == deserted {
		return answer.Answer{Query: key, End: end, Status: answer.Empty, Observed: 1}
	}
	if speed == unanswered {
		return answer.Answer{Query: key, End: end, Status: answer.Incomplete}
	}
	a := answer.Answer{Query: key, End: end, Observed: 1, Count: 100, Mean: answer.Mean(speed) * 10, Values: []answer.Value{{Speed: speed, Low: speed, High: speed}}}
	a.Flow.Newest = a.Mean
	return a
}

func (w *world) answer() {
	b := &wire.Answers{Run: 1, Number: uint64(len(w.batches) + 1), Oldest: 1, Newest: w.Second() - 1}
	for _, id := range slices.Sorted(maps.Keys(w.view.Queries)) {
		if w.view.Queries[id].Network != "" || w.waiting {
			continue
		}
		a := answerAt(w.view.Queries[id].Key, w.Second(), w.speed(id))
		b.Answers = a.Append(b.Answers)
	}
	w.batches = append(w.batches, b)
	for _, h := range w.hosts {
		if !h.cut {
			h.Do(func(now node.Now) { h.gateway.Receive(now, "merger", b) })
		}
	}
}

// start starts a gateway, which is given the last five minutes of answers.
func (w *world) start() *host {
	name := fmt.Sprint("gateway-", len(w.hosts))
	h := &host{Host: w.Host(name), world: w}
	h.Start(func(env node.Env) node.Logic {
		h.Env, h.gateway = env, gateway.New(h)
		config := Config{Gateway: name, Log: slog.New(slog.DiscardHandler), Store: &w.files, LongOutbox: w.longest, Ask: w.ask, Reach: h.reach, MatchesOf: w.matchesOf}
		if w.shelves {
			config.Shelf = &h.shelf
		}
		h.ruler = New(config, h)
		return h
	})
	h.apply(w.view.Snapshot())
	recent := w.batches[max(0, len(w.batches)-300):]
	h.Do(func(now node.Now) {
		for _, b := range recent {
			replayed := *b
			replayed.Oldest, replayed.Newest = recent[0].Number, w.Second()-1
			h.gateway.Receive(now, "merger", &replayed)
		}
	})
	w.hosts = append(w.hosts, h)
	return h
}

func (w *world) startOwner() *host {
	h := w.start()
	w.giveAlertsTo(h)
	return h
}

func (w *world) giveAlertsTo(h *host) {
	w.put(view.AlertDuty.Key(), view.Holder{Gateway: h.Host.Name, Term: w.view.Revision + 1}.Encode())
}

func (h *host) apply(u *view.Update) {
	own := *u
	h.Do(func(now node.Now) {
		h.must(h.view.Apply(&own))
		h.gateway.ApplyView(now, &h.view, &own)
		h.ruler.ApplyView(&own)
	})
}

func (h *host) Send(string, wire.Message) bool             { return true }
func (h *host) Receive(node.Now, string, wire.Message)     {}
func (h *host) Lost(node.Now, string)                      {}
func (h *host) Wake()                                      {}
func (h *host) Fail(err error)                             { h.Fatal(err) }
func (h *host) Gateway(f func(node.Now, *gateway.Gateway)) { f(h.now, h.gateway) }

func (h *host) Advance(now node.Now) time.Duration {
	h.now = now
	return min(h.gateway.Advance(now), h.ruler.Advance(now))
}

func (h *host) Background(work func(), then func(node.Now)) {
	h.Env.Background(work, func(now node.Now) {
		h.now = now
		then(now)
	})
}

func (h *host) Call(request *control.Request, then func(node.Now, error)) {
	var err error
	call := func() {
		h.Background(func() { err = h.write(request.DutyWrite) }, func(now node.Now) { then(now, err) })
	}
	if h.leaderAway {
		h.After(s, call)
	} else {
		call()
	}
}

func (h *host) write(request *control.DutyWrite) error {
	if h.leaderAway {
		return control.ErrUnavailable
	}
	if view.DecodeHolder(h.world.view.Records[request.Duty.Key()]).Term != request.Term {
		return control.ErrConflict
	}
	h.writes++
	for _, r := range request.Records {
		if h.maxBytes > 0 && len(r.Value) > h.maxBytes {
			return control.ErrInvalid.WithDetail("the record is too large")
		}
		h.written += len(r.Value)
		h.put(r.Key, r.Value)
		if h.afterRecord != nil {
			h.afterRecord()
		}
		if !h.Running() {
			break
		}
	}
	return nil
}

func (h *host) reach(string) error {
	if h.hookDown || h.noHook {
		return errors.New("the receiver is down")
	}
	return nil
}

func (h *host) Post(_ string, body []byte, then func(node.Now, error)) {
	var err error
	h.Background(func() {
		if err = h.reach(""); err != nil {
			return
		}
		h.largest = max(h.largest, len(body))
		var list []alert.Notification
		h.must(json.Unmarshal(body, &list))
		h.heard, h.heardAt = append(h.heard, list...), append(h.heardAt, slices.Repeat([]time.Duration{h.Elapsed()}, len(list))...)
	}, func(now node.Now) { then(now, err) })
}

// expect takes what the receiver has heard, in short.
func (w *world) expect(want ...string) []alert.Notification {
	w.Helper()
	heard := w.heard
	w.heard, w.heardAt = nil, nil
	var got []string
	for _, n := range heard {
		got = append(got, strings.TrimPrefix(n.Labels["alertname"], "Gridline")+" "+n.Status)
	}
	if !slices.Equal(got, want) {
		w.Fatalf("at %v the receiver has heard %d: %.300q, want %q", w.Elapsed(), len(got), fmt.Sprint(got), want)
	}
	return heard
}

func (w *world) drive(speed reading.Speed, d time.Duration) {
	w.speed = func(string) reading.Speed { return speed }
	w.Run(d)
}

// flap has a jam in every other second.
func (w *world) flap(jams int) {
	for range jams {
		w.drive(jam, s)
		w.drive(free, s)
	}
}

// episodes checks that each query's speed alerts fire and end in turn, and counts them.
func (w *world) episodes() (n int) {
	w.Helper()
	last := map[string]alert.Notification{}
	for _, next := range w.heard {
		of := next.Labels["rule"] + " " + next.Labels["query"]
		switch before := last[of]; {
		case next.Labels["alertname"] != alert.SpeedAlert || next.ID == before.ID && next.Status == before.Status:
			continue
		case next.Status == alert.ResolvedStatus && next.ID == before.ID:
			n++
		case next.Status == alert.ResolvedStatus || before.Status == alert.FiringStatus || !next.StartsAt.After(before.StartsAt):
			w.Fatalf("%+v comes after %+v", next, before)
		}
		last[of] = next
	}
	return n
}

func (w *world) notices() []alert.Notification {
	return slices.DeleteFunc(slices.Clone(w.heard), func(n alert.Notification) bool { return n.Status != alert.NoticeStatus })
}

// leftBehind returns the rules' records and the store's files.
func (w *world) leftBehind() []string {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(w.view.Records)), func(key string) bool { return key == checkpointKey || !isRulersRecord(key) })
	return slices.AppendSeq(keys, maps.Keys(w.files.Files()))
}
