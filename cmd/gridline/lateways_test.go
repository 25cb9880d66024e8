package main

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
)

// An agency serves a GTFS-realtime feed, in which each poll finds ten new reports, to a bridge.
type agency struct {
	closed atomic.Bool
	bridge *harness.Program
}

func startAgency(g *lateTest, behind time.Duration) *agency {
	a, at := new(agency), g.Target.City.Stations[1]
	lon, lat := float32(at.Lon), float32(at.Lat)
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		now := time.Now()
		feed := &realtime.FeedMessage{Header: &realtime.FeedHeader{Timestamp: new(uint64(now.Unix()))}}
		for taken := now.Add(-behind).Truncate(time.Second); len(feed.Entity) < 10 && !a.closed.Load(); {
			id := fmt.Sprint(g.vehicles.Add(1))
			r, _ := client.NewReading("agency/"+id, taken, float64(lon), float64(lat), 3)
			g.Sending(r, now.UnixMilli())
			g.noteAgeless(r, now.Add(g.Target.City.Schedule.Longest())) // Only the bridge knows when.
			feed.Entity = append(feed.Entity, &realtime.FeedEntity{Vehicle: &realtime.VehiclePosition{
				Vehicle: &realtime.VehicleDescriptor{Id: &id}, Timestamp: new(uint64(taken.Unix())),
				Position: &realtime.Position{Longitude: &lon, Latitude: &lat, Speed: new(float32(3))},
			}})
		}
		text, _ := proto.MarshalOptions{AllowPartial: true}.Marshal(feed)
		w.Write(text)
	}))
	g.t.Cleanup(server.Close)
	a.bridge = g.Command("gtfs --fleet agency --speed-unit mps --every 1s " + server.URL)
	return a
}

func (a *agency) close() {
	a.closed.Store(true)
	time.Sleep(time.Second) // for a feed that is being made
}

func jsonOf(readings []client.Reading) string {
	var objects []string
	for _, r := range readings {
		lon, lat := r.Position.Degrees()
		objects = append(objects, fmt.Sprintf(`{"vehicle":"%d","time_ms":%d,"lon":%.7f,"lat":%.7f,"speed_mps":%.2f}`, r.Vehicle, r.Time, lon, lat, r.Speed.MPS()))
	}
	return `{"readings":[` + strings.Join(objects, ",") + `]}`
}

// post sends readings as JSON, and returns their numbers by status, with the delayed ones apart.
func (g *lateTest) post(station int, readings []client.Reading) map[string]int {
	var reply struct {
		Others, Delayed []struct {
			Index         int
			Status        string
			GraceMS       int64 `json:"grace_ms"`
			CountedFromMS int64 `json:"counted_from_ms"`
		}
	}
	_, text := request(g.t, http.DefaultClient, "POST", g.Target.URLs[station]+"/v1/readings", g.ClientOptions().Token, jsonOf(readings))
	check(g.t, json.Unmarshal(text, &reply))
	counts, named := map[string]int{}, map[int]bool{}
	for _, r := range reply.Delayed {
		sent := readings[r.Index]
		afterSeal := r.CountedFromMS - g.Target.City.Schedule.SealTime(sent.Second())
		if afterSeal%1000 != 0 || r.CountedFromMS > (sent.Second()+1).Millis()+r.GraceMS {
			g.t.Errorf("a reading of %d is acknowledged as %+v", sent.Time, r)
		}
		g.AckAt(sent, reading.SavedAfter(reading.SecondOf(afterSeal)), time.Now().UnixMilli())
		counts["delayed"]++
		named[r.Index] = true
	}
	for _, r := range reply.Others {
		if r.Status == "late" {
			g.Ack(readings[r.Index], client.Late)
		}
		counts[r.Status]++
		named[r.Index] = true
	}
	for i, r := range readings {
		if !named[i] {
			g.Ack(r, client.Saved)
		}
	}
	return counts
}

func (g *lateTest) publish(readings []client.Reading) {
	host, port, _ := net.SplitHostPort(g.Node("station-2").MQTT)
	said, err := exec.Command("mosquitto_pub", "-h", host, "-p", port, "-u", "fleet", "-P", g.ClientOptions().Token, "-V", "5", "-q", "1", "-t", "gridline/readings", "-m", jsonOf(readings)).CombinedOutput()
	if err != nil || len(said) > 0 {
		g.t.Fatalf("mosquitto_pub: %v, %s", err, said)
	}
	for _, r := range readings {
		g.noteAgeless(r, time.Now())
	}
}

func TestLateReadingsCountOnceThroughEveryWayInAndOut(t *testing.T) {
	g := startLateTest(t, 24)
	g.watchCity("patient", 25_500)
	g.run("query add slow --window 10m --grace 25s")
	g.run("alert add jam --query slow -p 50 --below 20 --hold 1s")
	export := filepath.Join(t.TempDir(), "answers.csv")
	g.awaitAge(30 * time.Second)

	ages := []time.Duration{0, 3 * time.Second, 9 * time.Second}
	posted := g.newReadings(20, ages...)
	if counts := g.post(0, append(posted, g.newReadings(5, 28*time.Second)...)); counts["late"] != 5 || counts["delayed"] < 40 {
		t.Errorf("the statuses are %v", counts)
	}
	buses := startAgency(g, 10*time.Second)
	g.submit(g.newReadings(20, ages...))
	g.publish(g.newReadings(60, ages[2]))
	time.Sleep(4 * time.Second)
	g.post(3, posted) // Copies come at other ages, and by other ways.
	g.publish(posted)
	g.submit(posted)
	g.sending.Wait()
	buses.close()
	saved, end := g.vehicles.Load()-5, time.Now().Truncate(5*time.Second).Add(5*time.Second).UnixMilli()

	// History grows until it is final.
	past := api.HistoryRequest{Queries: []string{"quick"}, FromMS: (g.Queries["quick"].FirstEndMS + 9999) / 5000 * 5000, ToMS: end}
	var totals []uint64
	g.Await("history is final", func() bool {
		time.Sleep(time.Second)
		answers, err := g.Gateways.History(t.Context(), past)
		if err != nil || answers[0].Status == api.Incomplete {
			return false
		}
		g.History(g.Queries["quick"], past, answers)
		totals = append(totals, answers[0].Count)
		return answers[0].Final
	})
	t.Logf("history had %v", slices.Compact(slices.Clone(totals)))
	if !slices.IsSorted(totals) || slices.Max(totals) != saved {
		t.Errorf("%d readings were saved", saved)
	}
	g.awaitCount(saved)
	g.learnAges()
	g.checkAnswers(1, func(a api.Answer) bool { return a.EndMS >= end })

	if jam, err := g.Gateways.Alert(t.Context(), "jam"); err != nil || jam.State != api.Firing || jam.CutoffMS%1000 != 500 {
		t.Errorf("the alert is %+v, %v", jam, err)
	}
	after := " -n 1 --after " + time.UnixMilli(end-1000).Format(time.RFC3339)
	before := " -n 1 --after " + time.UnixMilli(g.Queries["patient"].FirstEndMS).Format(time.RFC3339)
	const mayGrow = "late ones may come"
	if empty, final, full := g.run("watch quick"+before), g.run("watch patient"+before), g.run("watch quick"+after); !strings.Contains(empty, mayGrow) || strings.Contains(final+full, mayGrow) {
		t.Errorf("watch prints %q, %q and %q", empty, final, full)
	}
	g.run("export patient -o " + export + after)
	rows, err := csv.NewReader(strings.NewReader(readText(t, export))).ReadAll()
	check(t, err)
	if cutoff, _ := time.Parse(time.RFC3339, rows[1][slices.Index(rows[0], "cutoff")]); cutoff.UnixMilli() != end+25_500 || rows[1][slices.Index(rows[0], "final")] != "true" {
		t.Errorf("the export has %q", rows)
	}
	_, metrics := request(t, http.DefaultClient, "GET", g.ClientOptions().API[0]+"/v1/metrics", g.ClientOptions().Token, "")
	for _, want := range []string{`gridline_answer_final{query="quick"} 0`, `gridline_answer_final{query="patient"} 1`, `gridline_answer_cutoff_seconds{query="quick"}`} {
		if !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestALateLoadIsToldTheCommandThatSavesIt(t *testing.T) {
	g := startLateTest(t, 0)
	const command = "load --rate 500 --seconds 4 --late 8s"
	advised := matches(`gridline (late raise \w+)`, g.run(command))
	if !slices.Equal(advised, []string{"late raise 2m"}) {
		t.Fatalf("it advises %q", advised)
	}
	var added api.Late
	g.Command(advised[0]+" --json").LastLine(t, &added)
	time.Sleep(time.Until(time.UnixMilli(added.FromMS)))
	before, err := g.Gateways.Ask(t.Context(), api.Question{Area: g.wholeCity(), Quantiles: []float64{0.5}, WindowS: 600, PatienceS: new(harness.Timeout.Seconds())})
	check(t, err)
	var sent loadSummary
	g.Command(command+" --json").LastLine(t, &sent)
	if sent.Saved != sent.Readings || sent.Delayed[121_500] == 0 {
		t.Errorf("the load says %+v", sent)
	}
	g.awaitCount(before.Count + sent.Saved)
}

func TestThePageLetsAQueryWaitAndSaysWhatCanStillGrow(t *testing.T) {
	long.Only(t, "it needs a browser")
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.sees("#readout", `^No readings\s+At`)
	v.click("#draw-area")
	v.sees("#query-form", `^(?!.*Wait for late readings)New area`)
	v.click("#query-form [name=cancel]")
	_, err := v.cluster.Gateways.AddGraces(t.Context(), 4000)
	check(t, err)
	v.sees("#readout", `No readings so far.*Late readings can still add to what had arrived by \d\d:`)
	if rows := v.download("#download"); rows[len(rows)-1][slices.Index(rows[0], "final")] != "false" {
		t.Errorf("the file has %q", rows)
	}

	pageTest{browser: v.browser}.draw("#draw-area", [2]float64{700, 200}, [2]float64{900, 220}, [2]float64{720, 400})
	v.fill("#query-form [name=name]", "patient")
	v.sees("#query-form", `Wait for late readings\s+No\s+4 s`)
	v.fill("#query-form [name=grace]", "4500")
	v.click("#query-form .primary")
	v.sees("#chosen", `^patient.*waits 4 s for late readings.*No readings\s+At(?!.*can still add)`)
}
