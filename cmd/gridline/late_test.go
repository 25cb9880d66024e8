package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A lateTest sends late readings to a cluster, and checks its answers against their acks.
type lateTest struct {
	*harness.Cluster
	t        *testing.T
	sender   *client.Sender
	vehicles atomic.Uint64
	sending  sync.WaitGroup
	unsaved  atomic.Int64
	ageless  struct {
		sync.Mutex
		readings []client.Reading // that went by a way whose acks the test does not see, or that state no age
	}
}

func startLateTest(t *testing.T, lateS int) *lateTest {
	long.Only(t, "it waits for late_s to pass")
	t.Parallel()
	file := harness.SmallCity()
	file.LateS, file.HistoryBinS = lateS, 5
	g := &lateTest{Cluster: harness.StartWith(t, file, cluster.Config{MQTT: true}), t: t}
	g.Times = audit.TimesOf(file.GraceMS, lateS)
	var err error
	g.sender, err = client.NewSender(g.Target.URLs, client.SendOptions{Token: g.ClientOptions().Token, ReportGrace: true})
	check(t, err)
	t.Cleanup(func() { g.sender.Close() })
	g.watchCity("quick", 0)
	return g
}

func (g *lateTest) wholeCity() api.Geometry {
	box := g.Target.City.BBox
	return api.Box(box[0], box[1], box[2], box[3])
}

func (g *lateTest) watchCity(id string, graceMS int) {
	g.Register(g.t, g.Gateways, id, api.Query{
		Area: g.wholeCity(), Quantiles: []float64{0.5, 0.85}, WindowS: 30, RefreshS: 1, Epsilon: 0.01, GraceMS: graceMS, PatienceS: new(harness.Timeout.Seconds()),
	})
}

func (g *lateTest) run(command string) string { return string(g.Command(command).MustSucceed(g.t)) }

// newReadings makes readings of new vehicles, with each of some ages, and records that they are about to be sent.
func (g *lateTest) newReadings(each int, ages ...time.Duration) (readings []client.Reading) {
	box, now := g.Target.City.BBox, time.Now()
	for _, age := range slices.Repeat(ages, each) {
		r, _ := client.NewReading(fmt.Sprint(g.vehicles.Add(1)), now.Add(-age), box[0]+(box[2]-box[0])*rand.Float64(), box[1]+(box[3]-box[1])*rand.Float64(), 4*rand.Float64())
		g.Sending(r, now.UnixMilli())
		readings = append(readings, r)
	}
	return readings
}

// submit sends readings with the Go client.
func (g *lateTest) submit(readings []client.Reading) {
	g.sending.Add(1)
	g.sender.Submit(readings, func(statuses []client.ReadingStatus) {
		defer g.sending.Done()
		for i, status := range statuses {
			g.AckAt(readings[i], status, time.Now().UnixMilli())
			if status.Plain() != client.Saved {
				g.unsaved.Add(1)
			}
		}
	})
}

// drive submits readings ten times a second until stop is called, which waits for their acks.
func (g *lateTest) drive(each int, ages ...time.Duration) (stop func()) {
	var stopped atomic.Bool
	g.sending.Go(func() {
		for tick := time.Tick(100 * time.Millisecond); !stopped.Load() && g.t.Context().Err() == nil; <-tick {
			g.submit(g.newReadings(each, ages...))
		}
	})
	return func() { stopped.Store(true); g.sending.Wait() }
}

func (g *lateTest) noteAgeless(r client.Reading, ackedBy time.Time) {
	g.SavedBy(r, ackedBy.UnixMilli())
	g.ageless.Lock()
	defer g.ageless.Unlock()
	g.ageless.readings = append(g.ageless.readings, r)
}

// learnAges sends those readings again. All must be known to be counted, or that could hide a loss.
func (g *lateTest) learnAges() {
	g.ageless.Lock()
	defer g.ageless.Unlock()
	statuses, err := g.sender.Send(g.t.Context(), g.ageless.readings)
	check(g.t, err)
	for i, status := range statuses {
		g.Ack(g.ageless.readings[i], status)
	}
}

// checkAnswers checks every query's answers up to the first that is enough.
func (g *lateTest) checkAnswers(afterMS int64, enough func(api.Answer) bool) {
	g.Listen(g.t, g.Gateways, afterMS, func(a api.Answer) bool { g.MustBeComplete(a); return enough(a) })
	result := g.Check(g.t.Context())
	g.t.Logf("%d readings, %d resent; %d answers checked, %d undecided", g.vehicles.Load(), g.sender.Resent(), result.Checked, result.Undecided)
	check(g.t, result.Err())
	if result.Checked <= result.Undecided {
		g.t.Error("too little was checked")
	}
}

// awaitCount waits until a question about the last ten minutes counts so many readings. It must never count more.
func (g *lateTest) awaitCount(want uint64) {
	g.t.Helper()
	var last api.Answer
	defer func() { g.t.Logf("of %d readings, the last question was %s with %d", want, last.Status, last.Count) }()
	g.Await("every reading is counted", func() bool {
		time.Sleep(time.Second)
		last, _ = g.Gateways.Ask(g.t.Context(), api.Question{Area: g.wholeCity(), Quantiles: []float64{0.5}, WindowS: 600})
		if last.Count > want {
			g.t.Error("too many readings are counted")
		}
		return last.Count == want
	})
}

// awaitAge waits until the cluster is so old, since no reading from before it can be saved.
func (g *lateTest) awaitAge(age time.Duration) {
	place, err := g.Gateways.City(g.t.Context())
	check(g.t, err)
	time.Sleep(time.Until(time.UnixMilli(place.FirstMS).Add(age)))
}

func TestStoppingEverythingForAMinuteLosesNoReadingOfASenderThatResends(t *testing.T) {
	g := startLateTest(t, 119)
	g.awaitAge(4 * time.Second)
	stop := g.drive(100, 0, 3*time.Second)
	buses := startAgency(g, 3*time.Second)
	time.Sleep(5 * time.Second)
	var stopping sync.WaitGroup
	for _, n := range g.Nodes() {
		stopping.Go(func() { g.Terminate(n.Name) })
	}
	stopping.Wait()
	time.Sleep(time.Minute)
	for _, n := range g.Nodes() {
		check(t, g.Restart(n.Name))
	}
	restarted := time.Now()
	check(t, g.AwaitServing(t.Context()))
	time.Sleep(10 * time.Second)
	stop()
	t.Logf("all were settled %v after the restart", time.Since(restarted))
	if unsaved := g.unsaved.Load(); unsaved > 0 {
		t.Fatalf("%d readings were not saved", unsaved)
	}
	buses.close()
	g.awaitCount(g.vehicles.Load())
	g.learnAges()
	now := time.Now().UnixMilli()
	g.checkAnswers(restarted.UnixMilli()+10_000, func(a api.Answer) bool { return a.EndMS >= now })
}

func TestABacklogDrainsAtFourTimesThePaceBesideLiveReadings(t *testing.T) {
	g := startLateTest(t, 44)
	g.watchCity("patient", 5500)
	stop := g.drive(200, 0)
	g.awaitAge(25 * time.Second)
	// Twenty seconds of a second supplier come in five, and then it rewinds and sends them all again.
	var backlog []client.Reading
	for age, tick := 24*time.Second, time.Tick(100*time.Millisecond); age > 9*time.Second; <-tick {
		readings := g.newReadings(800, age)
		g.submit(readings)
		backlog, age = append(backlog, readings...), age-300*time.Millisecond
	}
	g.submit(backlog)
	stop()
	if g.unsaved.Load() > 0 {
		t.Fatalf("%d readings were not saved", g.unsaved.Load())
	}
	g.awaitCount(g.vehicles.Load())
	now := time.Now().UnixMilli()
	g.checkAnswers(1, func(a api.Answer) bool { return a.CutoffMS >= now })
}

func TestLateSIsRaisedUnderLoad(t *testing.T) {
	g := startLateTest(t, 0)
	g.awaitAge(9 * time.Second)
	stop := g.drive(50, 0, 4*time.Second, 8*time.Second)
	mustRefuse(t, "query add patient --grace 15s --dir "+g.Dir(), "gridline late raise 14s")
	var added api.Graces
	var raised api.Late
	g.Command("late raise --json 5s").LastLine(t, &raised)
	for _, graces := range []string{"15s", "15.5s", "5s 15s", "3s"} { // Only the first changes anything.
		time.Sleep(time.Second)
		g.Command("graces add --json "+graces).LastLine(t, &added)
	}
	if status := g.run("status"); raised.LateS != 5 || len(added.Graces) != 2 || !strings.Contains(status, "Readings may be 14s late.") {
		t.Fatalf("it was raised to %+v and %+v, and the status says:\n%s", raised, added, status)
	}
	g.Times.Raises = []audit.Raise{{LateS: 5, FromMS: cmp.Or(raised.PartlyFromMS, raised.FromMS)}, {LateS: 14, FromMS: cmp.Or(added.Graces[1].PartlyFromMS, added.Graces[1].FromMS)}}
	g.watchCity("patient", 15_500)
	from := time.UnixMilli(added.Graces[1].FromMS)
	time.Sleep(time.Until(from.Add(9 * time.Second)))
	stop()
	g.unsaved.Store(0)
	g.submit(g.newReadings(100, time.Since(from), 4*time.Second))
	g.sending.Wait()
	if g.unsaved.Load() > 0 || g.sender.Graces()[1] != 15_500*time.Millisecond {
		t.Errorf("%d readings were not saved, and the sender knows the graces %v", g.unsaved.Load(), g.sender.Graces())
	}
	now := time.Now().UnixMilli()
	g.checkAnswers(1, func(a api.Answer) bool { return a.EndMS >= now })
}

func TestALateSourceIsToldALateSThatFits(t *testing.T) {
	for age, want := range map[time.Duration]string{
		400 * time.Millisecond: "", 2 * time.Second: "raise 2m)", 100 * time.Second: "raise 10m)", 31 * time.Minute: "raise 1h)", 5 * time.Hour: "raise 6h)", 68 * time.Hour: "",
	} {
		var l schedule.Lateness
		l.Note(client.Saved, time.Hour.Milliseconds())
		l.Note(client.Late, age.Milliseconds())
		if got := lateAdvice(l, time.Second/2); !strings.HasSuffix(got, want) || (got == "") != (want == "") {
			t.Errorf("at %v: %q", age, got)
		}
	}
}
