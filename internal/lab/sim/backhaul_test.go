package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A backhaul is a cluster whose stations share one link to the centre. Each station has
// steady traffic in one cell, and some exact queries there. The planner chooses the forms.
type backhaul struct {
	*cluster
	t          *testing.T
	link       *sim.Bottleneck
	toCentre   sim.Links
	live       int // bytes of live frames that have crossed the link
	fetched    int // likewise, of fetched ones
	heartbeats int
}

// wideLink is bytes a second.
const wideLink = 1 << 30

func newBackhaul(t *testing.T) *backhaul {
	b := &backhaul{t: t, link: &sim.Bottleneck{Rate: wideLink}}
	for seed := uint64(0); ; seed += 4 { // in these, no form is forced
		b.cluster = newCluster(seed)
		if f := b.city; f.GraceMS == 500 && f.CommitMS == 500 && f.RetentionS == 3600 && len(f.Stations) == 9 && len(b.all(view.Merger)) == 2 {
			break
		}
	}
	b.noAttributes = true // they come in two seconds of three, and the traffic here is to be steady
	stations := names(b.all(view.Station)...)
	for _, m := range b.all(view.Station) {
		m.capacity = 1e9
	}
	b.toCentre = sim.From(stations...)
	b.Impair(b.toCentre, sim.Conditions{Delay: 20 * ms, Shared: b.link})
	b.Tap = func(from, to string, m wire.Message) {
		b.observe(from, to, m)
		if b.toCentre(from, to) {
			b.count(m)
		}
	}
	b.subscribe()
	homes := map[int]bool{}
	for cell := range grid.Cell(b.city.Grid.Cells()) {
		if home := int(b.city.Home(cell)); !homes[home] {
			homes[home] = true
			b.surges = append(b.surges, &surge{cell, 100})
			box := b.city.Grid.Bounds(cell).Degrees()
			for range 8 {
				b.create(api.Query{Area: b.drawBoxIn(box), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
			}
		}
	}
	b.Every(trafficTick, b.drive)
	b.Run(10 * s)
	return b
}

// drawBoxIn returns a box around the middle of another.
func (b *backhaul) drawBoxIn(box [4]float64) api.Geometry {
	inset := func(from, to float64) float64 { return from + (to-from)*(0.02+0.45*b.Random.Float64()) }
	return api.Box(inset(box[0], box[2]), inset(box[1], box[3]), inset(box[2], box[0]), inset(box[3], box[1]))
}

func (b *backhaul) count(m wire.Message) {
	switch m := m.(type) {
	case *wire.Heartbeat:
		b.heartbeats += len(wire.EncodeOnce(m))
	case *wire.Delivery:
		b.live += len(m.Frame)
	case *wire.SpeculativeFrame:
		b.live += len(m.Frame)
	case *wire.ConfirmFrame:
		b.live += len(m.More)
	case *wire.FetchReply:
		b.fetched += len(slices.Concat(m.Frames...))
	}
}

// An interval is what happened in some seconds.
type interval struct {
	prompt                    int // queries whose newest window was always complete, and on time
	live, fetched, heartbeats int // bytes a second
	changes                   int // of the groups' forms
}

// fit returns the rate that carries the heartbeats, and a part of the live frames.
func (in interval) fit(part float64) int { return in.heartbeats + int(part*float64(in.live)) }

func (b *backhaul) watch(d time.Duration) (in interval) {
	late := map[*query]bool{}
	b.live, b.fetched, b.heartbeats = 0, 0, 0
	for end := b.Elapsed() + d; b.Elapsed() < end; {
		before := b.forms()
		b.Run(100 * ms)
		if !slices.Equal(before, b.forms()) {
			in.changes++
		}
		for _, q := range b.standing() {
			got := b.subscribers[0].got[q]
			// The next window ends a second after the last one, and is due within two more.
			if len(got) == 0 || got[len(got)-1].Status != api.OK || b.Millis()-got[len(got)-1].EndMS > 3000 {
				late[q] = true
			}
		}
		if b.violated != "" {
			b.t.Fatal(b.violated)
		}
	}
	in.prompt = len(b.standing()) - len(late)
	in.live = b.live / int(d/s)
	in.heartbeats = b.heartbeats / int(d/s)
	in.fetched = b.fetched / int(d/s)
	b.t.Logf("until %v, at %d bytes a second: %+v, forms %v", b.Elapsed(), b.link.Rate, in, b.forms())
	return in
}

func (b *backhaul) forms() (forms []view.Form) {
	for _, station := range b.city.Stations {
		forms = append(forms, b.view.Deliveries[station.ID].Form)
	}
	return forms
}

func (b *backhaul) allPlain() bool { return slices.Max(b.forms()) == view.Plain }

func TestFormsShrinkWhenTheLinkNarrowsAndReturnWhenItWidens(t *testing.T) {
	t.Parallel()
	b := newBackhaul(t)
	wide := b.watch(10 * s)
	if !b.allPlain() {
		t.Fatal("frames are packed on a wide link")
	}
	b.link.Rate = wide.fit(0.9)
	b.watch(25 * s)
	if narrow := b.watch(40 * s); narrow.prompt != len(b.standing()) || narrow.changes > 0 || slices.Contains(b.forms(), view.Plain) {
		t.Errorf("on the narrow link: %+v", narrow)
	}
	b.link.Rate = wideLink
	if again := b.watch(60 * s); again.prompt != len(b.standing()) || !b.allPlain() {
		t.Errorf("on the wide link again: %+v", again)
	}
	b.finish()
}

func TestOnALinkTooNarrowForAnyFormSomeQueriesStayOnTime(t *testing.T) {
	t.Parallel()
	b := newBackhaul(t)
	b.link.Rate = b.watch(5 * s).fit(0.9)
	b.watch(20 * s)
	b.link.Rate = b.watch(5 * s).fit(0.75)
	b.watch(25 * s)
	in := b.watch(30 * s)
	if in.prompt < len(b.standing())/3 || in.prompt == len(b.standing()) || in.fetched > in.live/4 {
		t.Errorf("%+v", in)
	}
	b.link.Rate = wideLink
	b.watch(15 * s)
	if again := b.watch(10 * s); again.prompt != len(b.standing()) {
		t.Errorf("on the wide link again: %+v", again)
	}
	b.finish()
}

func TestAfterACutLiveWindowsComeFirstAndTheBacklogFollows(t *testing.T) {
	t.Parallel()
	b := newBackhaul(t)
	b.link.Rate = b.watch(5 * s).fit(0.9)
	b.watch(20 * s)
	long := b.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 600, RefreshS: 1, PatienceS: new(5.0)}, 0)
	b.watch(20 * s)
	heal := b.Impair(sim.Around(names(b.all(view.Station)...)...), sim.Conditions{Cut: true})
	b.Run(time.Minute)
	heal()
	b.watch(8 * s)
	if in := b.watch(10 * s); in.prompt != len(b.standing())-1 || in.fetched == 0 {
		t.Errorf("just after the cut: %+v", in)
	}
	if in := b.watch(70 * s); in.prompt < len(b.standing())-1 {
		t.Errorf("while the backlog is fetched: %+v", in)
	}
	if got := b.subscribers[0].got[long]; got[len(got)-1].Status != api.OK {
		t.Errorf("the window that spans the cut is still %s", got[len(got)-1].Status)
	}
	b.finish()
}

// finish checks every answer.
func (b *backhaul) finish() {
	b.link.Rate = wideLink
	b.awaitRecovery()
	if b.audit(); b.violated != "" {
		b.t.Error(b.violated)
	}
}
