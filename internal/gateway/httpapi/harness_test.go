package httpapi

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/coordinator/auditlog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/gateway/alert/webhook"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

// testStart is the cluster's time, which stands still unless an answer moves it. Tests count seconds from it.
const testStart reading.Second = 1_800_000_000

// A harness is real gateways around a scripted leader and merger.
type harness struct {
	t        testing.TB
	webhooks webhook.Allowlist
	root     access.Digest // for the gateways that start from now on; empty for open ones
	leader   *httptest.Server
	files    memfiles.Store

	mu        sync.Mutex
	view      view.View
	gateways  []*host
	newestEnd reading.Second // of the answers that were sent
	batches   []*wire.Answers

	leaderAway    atomic.Bool
	audit         *auditlog.Log          // the leader's, if a test needs one
	nodes         []api.NodeStatus       // as the leader gives them
	stationTimeMS int64                  // as the leader gives it
	arriving      func(*control.Request) // if set, it is shown each request before the leader serves it
}

// A host runs one gateway. Its view trails the leader's by some milliseconds.
type host struct {
	ownMaps memfiles.Store
	node.Env
	*Server
	web     *httptest.Server
	stop    context.CancelFunc // ends its work in the background
	mu      sync.Mutex
	view    view.View
	updates chan *view.Update
	frozen  atomic.Bool   // its connections stay open, and carry nothing more
	cut     bool          // it receives from no merger
	later   time.Duration // how far its time has been moved on
}

func (h *host) Send(string, wire.Message) bool { return true }

func (h *host) Do(f func(node.Now)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(node.Now{Mono: time.Minute + h.later})
}

func newHarness(t testing.TB, gateways int, webhooks ...string) *harness {
	r := &harness{t: t}
	r.webhooks, _ = webhook.Allow(webhooks)
	r.leader = mockserver.Start(http.HandlerFunc(r.serveLeader))
	t.Cleanup(r.leader.Close)
	u := &view.Update{Cluster: &view.Cluster{ID: "test", City: city.File{
		BBox: []float64{0, 0, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}, RetentionS: 600,
	}}}
	u.Nodes.Put = map[string]view.Node{"merger": {Role: view.Merger}, "leader": {Role: view.Coordinator, HTTP: r.leader.URL}}
	r.commit(u)
	r.send()
	for range gateways {
		r.start()
	}
	return r
}

func (r *harness) start() *host { return r.startAs(rand.Text()) }

func (r *harness) startAs(name string) *host {
	h := &host{updates: make(chan *view.Update, 1000)}
	var ctx context.Context
	ctx, h.stop = context.WithCancel(r.t.Context())
	h.Server = New(ctx, h, Options{Name: name, Log: slog.New(slog.DiscardHandler), Webhooks: r.webhooks, History: &r.files, OwnMaps: &h.ownMaps, longOutbox: 64, pace: testPace})
	mux := access.NewRouter(access.NewKeyring(r.root))
	h.Mount(mux)
	h.web = mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		mux.ServeHTTP(freezer{w, h}, request)
	}))
	r.t.Cleanup(h.kill)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.gateways) == 0 && len(r.webhooks) > 0 { // Other tests count on a view that only they change.
		r.give(view.AlertDuty, name)
	}
	if len(r.gateways) == 0 {
		r.give(view.CompactorDuty, name)
	}
	h.applyView(r.view.Snapshot())
	for _, b := range r.batches {
		h.Do(func(now node.Now) { h.Receive(now, "merger", b) })
	}
	r.gateways = append(r.gateways, h)
	go h.runCompactor(ctx)
	go func() {
		for {
			select {
			case u := <-h.updates:
				time.Sleep(5 * time.Millisecond)
				h.applyView(u)
			case <-ctx.Done():
				return
			}
		}
	}()
	return h
}

// testPace leaves the files alone for as long as a test runs.
var testPace = compactor.Pace{Release: 5 * time.Millisecond, Masks: 100 * time.Millisecond, Bins: time.Hour, Archive: time.Hour, Span: 3600}

// runCompactor gives the compactor the real time, since the gateway's stands still.
func (h *host) runCompactor(ctx context.Context) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		h.Do(func(now node.Now) {
			now.Mono += time.Since(began)
			h.compactor.Advance(now)
		})
	}
}

// give must be called with the lock held.
func (r *harness) give(duty view.Duty, gateway string) {
	r.swap(&control.RecordWrite{Key: duty.Key(), Value: view.Holder{Gateway: gateway, Term: r.view.Revision + 1}.Encode()})
}

func (h *host) applyView(u *view.Update) {
	h.Do(func(now node.Now) {
		own := *u
		h.view.Apply(&own)
		h.tokens.keyring.ApplyView(h.view.Records)
		h.ApplyView(now, &h.view, &own)
	})
}

func (h *host) kill() {
	h.web.Listener.Close()
	h.web.CloseClientConnections()
}

type freezer struct {
	http.ResponseWriter
	host *host
}

func (f freezer) Unwrap() http.ResponseWriter { return f.ResponseWriter }

func (f freezer) Write(b []byte) (int, error) {
	if f.host.frozen.Load() {
		return len(b), nil
	}
	return f.ResponseWriter.Write(b)
}

func (r *harness) commit(u *view.Update) {
	u.Since = r.view.Revision
	u.Revision = r.view.Revision + 1
	r.view.Apply(u)
	for _, h := range r.gateways {
		h.updates <- u
	}
}

func (r *harness) serveLeader(w http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	in, err := control.Decode[control.Request](body)
	if err != nil || r.leaderAway.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arriving != nil {
		r.arriving(in)
	}
	var out control.Reply
	switch {
	case in.Writes() && in.Origin.Token.Digest != "" && r.view.Records[access.KeyOf(in.Origin.Token.Name, access.Digest(in.Origin.Token.Digest))] == nil:
		out.Failure = control.ErrRevoked
	case in.PutQueries != nil:
		out.Puts = r.putQueries(in.PutQueries)
	case in.GetQuery != nil && r.view.Queries[*in.GetQuery] != nil:
		out.Query = r.view.Queries[*in.GetQuery]
	case in.DeleteQueries != nil:
		var u view.Update
		for _, ref := range in.DeleteQueries {
			u.Queries.Drop = append(u.Queries.Drop, ref.ID)
			r.noteEnd(&u, r.view.Queries[ref.ID])
			r.keepRow(&u, r.view.Queries[ref.ID])
		}
		r.commit(&u)
	case in.ReleaseDeleted != nil:
		r.commit(&view.Update{Deleted: view.Changes[string, view.Deleted]{Drop: in.ReleaseDeleted}})
	case in.GetRecord != nil && r.view.Records[*in.GetRecord] != nil:
		out.Record = r.view.Records[*in.GetRecord]
	case in.GetQuery != nil || in.GetRecord != nil:
		out.Failure = control.ErrNotFound
	case in.PutNetwork != nil:
		out.Network, out.NetworkIsNew = r.putNetwork(in.PutNetwork)
	case in.WriteRecord != nil:
		out.Failure = r.swap(in.WriteRecord)
	case in.DutyWrite != nil && in.DutyWrite.Term != view.DecodeHolder(r.view.Records[in.DutyWrite.Duty.Key()]).Term:
		out.Failure = control.ErrConflict
	case in.DutyWrite != nil:
		for _, record := range in.DutyWrite.Records {
			r.swap(&control.RecordWrite{Key: record.Key, Value: record.Value})
		}
	case in.RevokePerson != "":
		for key, left := range access.Revoke(in.RevokePerson, r.view.Records) {
			r.swap(&control.RecordWrite{Key: key, Value: left})
		}
	case in.ReadAudit != nil && r.audit != nil:
		out.Audit, out.AuditDropped = r.audit.Read(*in.ReadAudit), r.audit.Dropped()
	case in.StoredAudit != nil:
		r.audit.MarkStored(*in.StoredAudit)
		out.Audit = r.audit.Batch()
	case in.Succession != nil:
		cluster := r.view.Cluster
		cluster.Succession = *in.Succession
		r.commit(&view.Update{Cluster: &cluster})
	case in.MasksAgreed != 0:
		cluster := r.view.Cluster
		cluster.MasksUnsure = 0
		r.commit(&view.Update{Cluster: &cluster})
	case in.Status:
		out.Status = &api.ClusterStatus{Leader: "leader", TimeMS: testStart.Millis(), Nodes: r.nodes}
		out.StationTimeMS = r.stationTimeMS
	}
	out.Revision = r.view.Revision
	cbor.NewEncoder(w).Encode(out)
}

// keepRow adds the row that the coordinators keep of a deleted query, if there is one.
func (r *harness) keepRow(u *view.Update, q *view.Query) {
	if q != nil && q.KeepsHistory() {
		d := view.Deleted{Query: q, AtMS: max(testStart, r.newestEnd).Millis()}
		state.Put(&u.Deleted, d.RowID(), d)
	}
}

// noteEnd adds the record that the coordinators write when a query, if there is one, is deleted.
func (r *harness) noteEnd(u *view.Update, q *view.Query) {
	if q == nil || !q.LeavesStreams(nil) {
		return
	}
	e := ended.Of(q, nil, max(testStart, r.newestEnd), area.Digest(q.Area), area.Bounds(q.Area))
	key := fmt.Sprintf("%s%09d", ended.RecordPrefix, r.view.Revision+1)
	u.Records.Put = map[string][]byte{key: e.Append(u.Records.Put[key])}
}

func (r *harness) putQueries(queries []view.Query) (puts []control.PutResult) {
	u := &view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{}}}
	for i, q := range queries {
		old, exists := r.view.Queries[q.ID]
		exists = exists && q.Changed == nil
		if exists && !bytes.Equal(old.Request, q.Request) {
			puts = append(puts, control.PutResult{Failure: control.ErrConflict})
			continue
		}
		q.Key = uint64(r.view.Revision)<<20 + uint64(i)
		if exists {
			q = *old
		} else if !q.Once {
			q.FirstEnd = testStart + reading.Second(q.Refresh)
		}
		if q.BackfillFrom != 0 {
			q.Created = testStart.Millis()
		}
		u.Queries.Put[q.ID] = &q
		puts = append(puts, control.PutResult{IsNew: !exists, Key: q.Key, FirstEnd: q.FirstEnd})
	}
	r.commit(u)
	return puts
}

func (r *harness) swap(w *control.RecordWrite) *control.Failure {
	u := &view.Update{Records: view.Changes[string, []byte]{Put: map[string][]byte{}}}
	switch now := r.view.Records[w.Key]; {
	case w.Swap && !bytes.Equal(now, w.Old):
		return control.ErrConflict
	case len(w.Value) == 0:
		u.Records.Drop = []string{w.Key}
	default:
		u.Records.Put[w.Key] = w.Value
	}
	r.commit(u)
	return nil
}

func (r *harness) send(answers ...answer.Answer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := &wire.Answers{Run: 1, Number: uint64(len(r.batches)), Oldest: 1, Newest: testStart - 1}
	for _, a := range answers {
		b.Answers = a.Append(b.Answers)
		b.Newest, r.newestEnd = max(b.Newest, a.End-1), max(r.newestEnd, a.End)
	}
	r.batches = append(r.batches, b)
	for _, h := range r.gateways {
		if !h.cut {
			h.Do(func(now node.Now) { h.Receive(now, "merger", b) })
		}
	}
}

// cutOff leaves a gateway without mergers for so long that it gives gaps.
func (h *host) cutOff() {
	h.cut = true
	for range 60 {
		h.Do(func(now node.Now) { h.later += 200 * time.Millisecond; h.Advance(now) })
	}
}

// ok is an answer to a query of one quantile.
func (r *harness) ok(id string, end int, speed reading.Speed) answer.Answer {
	r.mu.Lock()
	defer r.mu.Unlock()
	return answer.Answer{
		Query: r.view.Queries[id].Key, End: testStart + reading.Second(end), Observed: 1, Count: 100, Error: 0.005,
		Values: []answer.Value{{Speed: speed, Low: speed - 5, High: speed + 5}},
	}
}

func (r *harness) client(gateways ...int) *client.Client {
	var urls []string
	for _, i := range gateways {
		urls = append(urls, r.gateways[i].web.URL)
	}
	c, err := client.New(client.Options{API: urls})
	r.must(err)
	r.t.Cleanup(c.Close)
	return c
}

func someQuery() api.Query {
	return api.Query{Area: api.Box(0, 0, 0.05, 0.05), Quantiles: []float64{0.5}, WindowS: 10, RefreshS: 1, Epsilon: 0.01}
}

func (r *harness) add(ids ...string) {
	c := r.client(0)
	for _, id := range ids {
		_, err := c.PutQuery(r.t.Context(), id, someQuery())
		r.must(err)
	}
}

// request asks the first gateway. Header is names and values in turn.
func (r *harness) request(method, path, body string, header ...string) *http.Response {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.gateways[0].web.URL+path, strings.NewReader(body))
	r.must(err)
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	r.t.Cleanup(func() { response.Body.Close() })
	return response
}

func (r *harness) text(response *http.Response) string {
	text, err := io.ReadAll(response.Body)
	r.must(err)
	return string(text)
}

func (r *harness) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// await polls for as long as the test may run.
func await(done func() bool) {
	for !done() {
		time.Sleep(10 * time.Millisecond)
	}
}

// asked returns the leader's only query, if it has one.
func (r *harness) asked() (q view.Query) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, only := range r.view.Queries {
		q = *only
	}
	return q
}
