package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A backhaul is a cluster whose stations share one link to the centre. Each station has
// steady traffic in one cell, and some exact queries there. No form is forced.
type backhaul struct {
	*cluster
	t          *testing.T
	link       *sim.Bottleneck
	toCentre   sim.Links
	heal       func() // takes the link away
	live       int    // bytes of live frames that have crossed the link, counting one of a plain frame's two copies
	fetched    int    // likewise, of fetched ones
	heartbeats int
	fetches    int
	subscribed map[string]map[city.StationID]view.Form // by merger
}

// wideLink is bytes a second.
const wideLink = 1 << 30

func newBackhaul(t *testing.T) *backhaul {
	b := &backhaul{t: t, link: &sim.Bottleneck{Rate: wideLink}, subscribed: map[string]map[city.StationID]view.Form{}}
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
	b.heal = b.Impair(b.toCentre, sim.Conditions{Delay: 20 * ms, Shared: b.link})
	b.Tap = func(from, to string, m wire.Message) {
		b.observe(from, to, m)
		if b.toCentre(from, to) {
			b.count(m)
		}
		b.noteRequest(from, m)
	}
	b.subscribe()
	homes := map[int]bool{}
	for cell := range grid.Cell(b.city.Grid.Cells()) {
		if home := int(b.city.Shard(cell)); !homes[home] {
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
		b.countLive(m.Frame)
	case *wire.SpeculativeFrame:
		b.countLive(m.Frame)
	case *wire.ConfirmFrame:
		b.countLive(m.More)
	case *wire.FetchReply:
		b.fetched += len(slices.Concat(m.Frames...))
	}
}

func (b *backhaul) countLive(encoded []byte) {
	if form.IsPacked(encoded) {
		b.live += len(encoded)
	} else {
		b.live += len(encoded) / 2
	}
}

func (b *backhaul) noteRequest(merger string, m wire.Message) {
	switch m := m.(type) {
	case *wire.FetchRequest:
		b.fetches++
	case *wire.SubscribeFrames:
		if b.subscribed[merger] == nil {
			b.subscribed[merger] = map[city.StationID]view.Form{}
		}
		for _, g := range m.Groups {
			b.subscribed[merger][g.Group] = g.Form
		}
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
			if len(got) == 0 || !slices.Contains([]string{api.OK, api.Empty}, got[len(got)-1].Status) || b.Millis()-got[len(got)-1].EndMS > 3000 {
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

// forms returns those in which the first merger subscribes to the groups, and then the second.
func (b *backhaul) forms() (forms []view.Form) {
	for _, merger := range names(b.all(view.Merger)...) {
		for _, station := range b.city.Stations {
			forms = append(forms, b.subscribed[merger][station.ID])
		}
	}
	return forms
}

func (b *backhaul) allPlain() bool { return slices.Max(b.forms()) == view.Plain }

func TestFormsShrinkWhenTheLinkNarrowsAndReturnWhenItWidens(t *testing.T) {
	long.Only(t, "it simulates minutes of a busy link")
	t.Parallel()
	t.Run("steady", func(t *testing.T) { shrinkAndReturn(t, newBackhaul(t)) })
	t.Run("uneven", func(t *testing.T) {
		long.Only(t, "it repeats the other with frames that are a third larger in two seconds of three")
		b := newBackhaul(t)
		b.noAttributes, b.noTags = false, true
		shrinkAndReturn(t, b)
	})
}

func shrinkAndReturn(t *testing.T, b *backhaul) {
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
	// Each step back to a larger form comes after five or ten minutes of calm.
	if again := b.watch(long.Choose(10*s, 16*time.Minute)); again.prompt != len(b.standing()) || b.allPlain() != long.Enabled() {
		t.Errorf("on the wide link again: %+v", again)
	}
	b.finish()
}

func TestALinkTooNarrowForAnyFormKeepsAShortQueueAndAnswersReturnWhenItWidens(t *testing.T) {
	long.Only(t, "it simulates minutes of a busy link")
	t.Parallel()
	b := newBackhaul(t)
	b.link.Rate = b.watch(5 * s).fit(0.9)
	b.watch(20 * s)
	b.link.Rate = b.watch(5 * s).fit(0.75)
	for range 11 {
		if in := b.watch(5 * s); b.link.Queue(b.World) > 5*s || in.fetched > in.live/4 {
			t.Errorf("a queue of %v after %+v", b.link.Queue(b.World), in)
		}
	}
	b.link.Rate = wideLink
	b.watch(15 * s)
	if again := b.watch(10 * s); again.prompt != len(b.standing()) {
		t.Errorf("on the wide link again: %+v", again)
	}
	b.finish()
}

func TestAMergerBehindANarrowLinkOfItsOwnCostsItsPartnerNothing(t *testing.T) {
	long.Only(t, "it simulates minutes of a busy link")
	t.Parallel()
	b := newBackhaul(t)
	slow := b.all(view.Merger)[1].Name
	own := &sim.Bottleneck{Rate: b.watch(5*s).live / 10}
	b.heal()
	heal := b.Impair(func(from, to string) bool { return b.toCentre(from, to) && to == slow }, sim.Conditions{Shared: own})
	in := b.watch(45 * s)
	if healthy := b.forms()[:len(b.city.Stations)]; in.prompt != len(b.standing()) || slices.Max(healthy) != view.Plain || b.allPlain() {
		t.Errorf("%+v", in)
	}
	heal()
	b.finish()
}

func TestPackedFramesGoAroundAMergerWhoseOwnLinkIsSlow(t *testing.T) {
	t.Parallel()
	b := newBackhaul(t)
	b.link.Rate = b.watch(5 * s).fit(0.9)
	b.watch(20 * s)
	slow := b.all(view.Merger)[1].Name
	own := &sim.Bottleneck{Rate: b.watch(5*s).live / 10}
	b.heal()
	heal := b.Impair(func(from, to string) bool { return b.toCentre(from, to) && to == slow }, sim.Conditions{Shared: own})
	if in := b.watch(15 * s); in.prompt != len(b.standing()) {
		t.Errorf("%+v", in)
	}
	heal()
	b.finish()
}

func TestAShortageOfCPUIsNotTakenForANarrowLink(t *testing.T) {
	long.Only(t, "it simulates minutes of a busy link")
	t.Parallel()
	for role, longest := range map[view.Role]time.Duration{view.Station: s, view.Merger: 3 * s} {
		b := newBackhaul(t)
		starved := true
		for _, m := range b.all(role) {
			var starve func()
			starve = func() {
				if starved {
					m.Pause()
					b.After(b.Between(0, longest), func() { m.Resume(); b.After(b.Between(0, 100*ms), starve) })
				}
			}
			starve()
		}
		b.fetches = 0
		if in := b.watch(20 * s); in.changes > 0 {
			t.Errorf("%ss: %+v", role, in)
		}
		t.Logf("%ss: %d fetches", role, b.fetches)
		starved = false
		b.finish()
	}
}

func TestAfterACutLiveWindowsComeFirstAndTheBacklogFollows(t *testing.T) {
	long.Only(t, "it simulates minutes of a busy link")
	t.Parallel()
	b := newBackhaul(t)
	b.link.Rate = b.watch(5 * s).fit(0.9)
	b.watch(20 * s)
	spanning := b.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 600, RefreshS: 1, PatienceS: new(5.0)}, 0)
	b.watch(20 * s)
	heal := b.Impair(sim.Around(names(b.all(view.Station)...)...), sim.Conditions{Cut: true})
	b.Run(time.Minute)
	heal()
	b.watch(5 * s) // the backlog takes about 8 s
	if in := b.watch(2 * s); in.prompt != len(b.standing())-1 || in.fetched == 0 {
		t.Errorf("just after the cut: %+v", in)
	}
	if in := b.watch(81 * s); in.prompt < len(b.standing())-1 {
		t.Errorf("while the backlog is fetched: %+v", in)
	}
	if got := b.subscribers[0].got[spanning]; got[len(got)-1].Status != api.OK {
		t.Errorf("the window that spans the cut is still %s", got[len(got)-1].Status)
	}
	b.finish()
}

// finish checks every answer.
func (b *backhaul) finish() {
	b.link.Rate = wideLink
	b.awaitRecovery()
	b.audit()
	if b.violated != "" {
		b.t.Error(b.violated)
	}
}
