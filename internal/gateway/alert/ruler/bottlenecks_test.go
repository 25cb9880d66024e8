package ruler

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
)

// A motorway is a world with the query "roads" on segments in a row. Its traffic is a character for each, in the direction of travel:
// . is free, # a queue, _ empty and ? incomplete.
type motorway struct {
	*world
	on      *roads.Map
	traffic func() string
	usual   UsualReader
	pieces  []*wire.TablePiece

	observed func() float64 // of the newest window
}

const motorwaySegments, refreshS = 12, 10

func newMotorway(t testing.TB) *motorway { return newMotorwayOf(t, motorwaySegments) }

func newMotorwayOf(t testing.TB, segments int) *motorway {
	var all []api.Street
	for i := range segments {
		x, y := float64(i%100), 0.0005*float64(i/100)
		line := [][2]float64{{0.004 * x, y}, {0.004 * (x + 1), y}}
		all = append(all, api.Street{
			ID: fmt.Sprintf("m%02d", i), Geometry: api.StreetLine{Type: "LineString", Coordinates: line}, Properties: api.StreetProperties{Name: "A 1", Kind: "motorway", OneWay: true, LimitMPS: 25},
		})
	}
	on, _, err := roads.NewMap(all, roads.Options{AccuracyM: 8})
	m := &motorway{world: newWorld(t), on: on, traffic: func() string { return "" }, observed: func() float64 { return 1 }}
	m.must(err)
	m.put(view.NetworkPrefix+"city", (&view.Network{Name: "city", Versions: []view.NetworkVersion{{Version: on.Version(), Segments: segments}}}).Encode())
	var u view.Update
	u.Queries.Put = map[string]*view.Query{"roads": {
		ID: "roads", Key: 1, FirstEnd: (sim.StartTime/refreshS + 1) * refreshS, Request: []byte(`{}`), Spec: view.Spec{Network: "city", Quantiles: []float64{0.5}, Window: 300, Refresh: refreshS},
	}}
	m.commit(&u)
	m.After(s/2, func() { m.Every(s, m.answer) })
	return m
}

func (m *motorway) answer() {
	if m.Second()%refreshS != 0 {
		return
	}
	for index := 0; index*table.PieceSegments < m.on.Segments(); index++ {
		m.answerPiece(index)
	}
}

// answerPiece gives every piece the same traffic.
func (m *motorway) answerPiece(index int) {
	var p table.Piece
	p.Reset(table.Header{Window: table.Window{Query: 1, End: m.Second(), Version: m.on.Version(), Segments: m.on.Segments()}, Index: index}, nil, 1, 1)
	rowOf := func(speed reading.Speed) *table.Row {
		a := answer.Answer{Observed: m.observed(), Count: 1000, Mean: answer.Mean(speed) * 10, Values: []answer.Value{{Speed: speed, Low: speed, High: speed}}}
		a.Flow = answer.Flow{Newest: a.Mean, Fleet: answer.Fleet{Others: 900, MeanAside: a.Mean, Sampling: answer.Sampling{Vehicles: 30}}}
		return &table.Row{Answer: a}
	}
	rows := map[rune]*table.Row{'.': rowOf(free), '#': rowOf(3 * jam), '_': {Answer: answer.Answer{Status: answer.Empty, Observed: m.observed()}}, '?': {Answer: answer.Answer{Status: answer.Incomplete}}}
	for segment, kind := range m.traffic() {
		p.Append(segment, rows[kind])
	}
	p.Finish(rows['.'])
	piece := &wire.TablePiece{Run: 1, Part: table.Part{Source: table.Source{Territories: 1}, Packed: p.Pack()}}
	m.pieces = append(m.pieces, piece)
	for _, h := range m.hosts {
		h.Do(func(now node.Now) { h.gateway.Receive(now, "merger", piece) })
	}
}

func (m *motorway) start() *host {
	h := m.world.start()
	h.Do(func(now node.Now) {
		h.gateway.LoadMap, h.ruler.Usual = func(string) (*roads.Map, error) { return m.on, nil }, m.usual
		for _, piece := range m.pieces[max(0, len(m.pieces)-300/refreshS):] {
			h.gateway.Receive(now, "merger", piece)
		}
	})
	return h
}

func (m *motorway) watch(r api.Rule) {
	r.Query, r.Webhook = "roads", "http://receiver/"
	record, _ := json.Marshal(alert.Rule{ID: "queues", CreatedMS: m.Millis() - 1, Rule: r, OnNetwork: true})
	m.put(control.RulePrefix+"queues", record)
}

func (m *motorway) drive(traffic string, d time.Duration) {
	m.traffic = func() string { return traffic }
	m.Run(d)
}

func TestAClusterThatIsYoungerThanAWindowLacksDataOnlyIfItLosesSome(t *testing.T) {
	for name, rule := range map[string]api.Rule{"bottlenecks": {Bottleneck: true}, "speeds": {Quantile: 0.5, BelowMPS: new(4.0)}} {
		for saved, want := range map[float64][]string{1: nil, 0.3: {"NoData firing"}} {
			t.Run(fmt.Sprint(name, " ", saved), func(t *testing.T) {
				m := newMotorway(t)
				m.view.Cluster.First = sim.StartTime
				m.observed = func() float64 { return answer.FloorObserved(saved * min(1, float64(m.Second()-sim.StartTime)/300)) }
				m.giveAlertsTo(m.start())
				m.watch(rule)
				m.drive("..__", 60*s)
				m.expect(want...)
				m.drive("..__", 300*s)
				m.expect()
			})
		}
	}
}

func TestABottleneckHasOneAlertWhileItGrowsSplitsAndClearsFromTheFront(t *testing.T) {
	m := newMotorway(t)
	m.giveAlertsTo(m.start())
	m.watch(api.Rule{Bottleneck: true})
	m.drive("....#", 20*s)
	fired := m.expect("Bottleneck firing")[0]
	if fired.Labels["segment"] != "m04-eastbound" || fired.Labels["road"] != "motorway" || !strings.HasPrefix(fired.Annotations["summary"], "a queue of about 445 m has its head on A 1 eastbound") {
		t.Errorf("got %+v", fired)
	}
	for _, traffic := range []string{"..###", "#####", "##.##", "", "##..#", "##", "#"} {
		m.drive(traffic, time.Minute)
	}
	m.expect()
	m.drive("?", 10*time.Minute)
	m.expect("NoData firing")
	m.drive("_____", 10*time.Minute) // The road may be closed.
	m.expect("NoData resolved")
	m.drive("", 20*s)
	if resolved := m.expect("Bottleneck resolved")[0]; resolved.ID != fired.ID {
		t.Errorf("%+v ends %+v", resolved, fired)
	}
}

func TestWhenTwoBottlenecksJoinTheAlertOfTheOlderGoesOn(t *testing.T) {
	m := newMotorway(t)
	m.giveAlertsTo(m.start())
	m.watch(api.Rule{Bottleneck: true, MinLengthM: 800, HoldS: 30})
	m.drive("........#", time.Minute) // It is the oldest, but is too short to fire.
	m.drive("##......#", 20*s)
	m.expect()
	m.drive("##..##..#", time.Minute)
	fired := m.expect("Bottleneck firing", "Bottleneck firing")
	m.drive("#########", time.Minute)
	if ended := m.expect("Bottleneck resolved")[0]; ended.ID != fired[1].ID || !strings.Contains(ended.Annotations["reason"], "joined") {
		t.Errorf("%+v ends one of %+v", ended, fired)
	}
	m.put(control.RulePrefix+"queues", nil)
	m.Run(20 * s)
	if ended := m.expect("Bottleneck resolved")[0]; ended.ID != fired[0].ID || len(m.leftBehind()) > 0 {
		t.Errorf("%+v ends one of %+v, and leaves %v", ended, fired, m.leftBehind())
	}
}

// heardOfRandomQueues has queues come, move and go for two hours, while the owner dies as often as a function says.
func heardOfRandomQueues(t *testing.T, seed uint64, faults func(*motorway, *host)) (heard []string) {
	m, random := newMotorway(t), rand.New(rand.NewPCG(seed, 1))
	road := []byte(strings.Repeat(".", motorwaySegments))
	m.traffic = func() string {
		switch i := random.IntN(motorwaySegments - 1); {
		case random.IntN(12) == 0:
			road[i] = '#'
		case random.IntN(3) == 0:
			road[i] = '.'
		default:
			road[i] = road[i+1]
		}
		return string(road)
	}
	owner := m.start()
	m.giveAlertsTo(owner)
	m.watch(api.Rule{Bottleneck: true, HoldS: int(seed%2) * 30})
	faults(m, owner)
	m.Run(2 * time.Hour)
	m.afterRecord = nil
	m.drive("", 10*time.Minute)
	for _, n := range m.heard {
		if text := fmt.Sprint(n.Status, n.ID, n.Labels, n.Annotations, n.EndsAt.Unix()); !slices.Contains(heard, text) { // A fault may cause repeats.
			heard = append(heard, text)
		}
	}
	return heard
}

func TestBottlenecksAreAlertedAlikeHoweverOftenTheOwnerDies(t *testing.T) {
	for seed := range uint64(4) {
		deaths, random := 0, rand.New(rand.NewPCG(seed, 2))
		want := heardOfRandomQueues(t, seed, func(*motorway, *host) {})
		got := heardOfRandomQueues(t, seed, func(m *motorway, owner *host) {
			m.afterRecord = func() {
				if !owner.Running() || random.IntN(25) > 0 {
					return
				}
				owner.Kill()
				deaths++
				var next *host
				if random.IntN(2) == 0 { // It has followed the records for a while, or else has just started.
					m.After(s, func() { next = m.start() })
				}
				m.After(time.Duration(2+random.IntN(100))*s, func() {
					if next == nil {
						next = m.start()
					}
					owner = next
					m.giveAlertsTo(owner)
				})
			}
		})
		if len(want) < 20 || deaths < 20 || !slices.Equal(got, want) {
			t.Fatalf("seed %d: with %d deaths the receiver heard\n%s\nand without any\n%s", seed, deaths, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

func TestARuleGoesByTheUsualSpeedsOfEachHourAndLacksDataWithoutThem(t *testing.T) {
	for name, rule := range map[string]api.Rule{"Speed": {Mean: true, ByTime: true}, "Bottleneck": {Bottleneck: true}} {
		m, failure := newMotorway(t), errors.New("the store is away")
		firstHour := time.UnixMilli(m.Millis()).Add(20 * time.Minute).Truncate(time.Hour)
		m.usual = func(_ *alert.Rule, hour time.Time) (map[string]float64, error) {
			if hour.After(firstHour) { // The rush hour is over.
				return map[string]float64{"roads\x00m00-eastbound": 20}, failure
			}
			return map[string]float64{"roads\x00m00-eastbound": 4}, failure
		}
		owner := m.start()
		m.giveAlertsTo(owner)
		rule.BelowShareOfUsual = new(0.5)
		m.watch(rule)
		m.drive("#", 3*time.Minute)
		m.expect("NoData firing")
		failure = nil
		m.drive("#", firstHour.Add(time.Hour-10*s).Sub(time.UnixMilli(m.Millis())))
		m.expect("NoData resolved")
		owner.Kill()
		m.Run(time.Minute)
		m.giveAlertsTo(m.start())
		m.Run(10 * s)
		if fired := m.expect(name + " firing")[0]; !fired.StartsAt.Equal(firstHour.Add(time.Hour)) || name == "Speed" && fired.Annotations["usual_mps"] != "20" {
			t.Errorf("got %+v", fired)
		}
	}
}
