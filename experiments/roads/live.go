package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// A real cluster runs in real time. So many regions are laid side by side on one map, each a motorway and a town with a quarter hour of its own.
const (
	regions, tilesInRow, tileM = 24, 8, 4000
	runS                       = liveS + 660 // a blockage begins once the windows are full
)

// A study is a scene with its truth.
type study struct {
	*scene
	*network
	all       []report
	truth     record
	incidents []incident
}

func newStudy(dir string) *study {
	s := &study{scene: loadScene(dir)}
	s.network, s.all = s.scene.network(), s.reports(feed{accuracyM, 1, "frozen"})
	s.truth = s.record(s.all, true)
	s.incidents = s.scene.incidents(s.network, s.truth)
	return s
}

// A tile is a part of a study's time, in a place of its own.
type tile struct {
	*study
	number int
	first  int32 // second
	sent   []report
	alerts []alert
	ranks  []int // of a motorway's blockage in its region, every ten seconds from its alert
}

func (t *tile) prefix() string { return fmt.Sprintf("r%02d-%d-", t.number/2, t.number%2) }

func (t *tile) moved(lon, lat float64) streets.Point {
	x, y := t.metres(lon, lat)
	south := 52 + float64(t.number/tilesInRow*tileM)/grid.MetresPerDegree
	return streets.Point{13 + (x+float64(t.number%tilesInRow*tileM))/grid.MetresPerDegree/math.Cos(south*math.Pi/180), south + y/grid.MetresPerDegree}
}

func (t *tile) segmentsOf(ids []string) (segments []roads.Segment) {
	for _, id := range ids {
		if s, found := t.Find(strings.TrimPrefix(id, t.prefix())); found {
			segments = append(segments, s)
		}
	}
	return segments
}

// layOut writes the map, and a feed of a twentieth of the vehicles.
func layOut(dir string, motorway *study, towns []*study) (tiles []*tile) {
	all, rows := api.Streets{Type: "FeatureCollection"}, make([][]string, runS)
	for i := range 2 * regions {
		t := &tile{study: towns[i/2%len(towns)], number: i, first: int32(i / 2 * (duration - runS) / regions)}
		if i%2 == 0 {
			t.study, t.first = motorway, motorway.blockages[i/2%len(motorway.blockages)].From-liveS
		}
		for _, f := range t.streets.Features {
			f.ID, f.Geometry.Coordinates = t.prefix()+f.ID, slices.Clone(f.Geometry.Coordinates)
			for v, p := range f.Geometry.Coordinates {
				f.Geometry.Coordinates[v] = t.moved(p[0], p[1])
			}
			all.Features = append(all.Features, f)
		}
		t.sent = slices.DeleteFunc(fleet{20, 3, 30, uint64(100 + i)}.sample(t.all), func(r report) bool { return r.truth.second < t.first || r.truth.second >= t.first+runS })
		for _, r := range t.sent {
			second := r.truth.second - t.first
			rows[second] = append(rows[second], r.row(t.prefix(), 1000*int64(second)+100, t.moved(r.at.Degrees())))
		}
		tiles = append(tiles, t)
	}
	writeCity(dir, all, slices.Concat(rows...))
	return tiles
}

func (r report) row(prefix string, ms int64, at streets.Point) string {
	degrees, _ := r.heading.Degrees()
	return fmt.Sprintf("%s%d,%d,%.7f,%.7f,%v,%v\n", prefix, r.truth.vehicle, ms, at[0], at[1], r.speed.MPS(), degrees)
}

func writeCity(dir string, all api.Streets, rows []string) {
	c := streets.City(all.Features)
	c.Stations = streets.ProposeStations(all.Features, 3)
	check(os.MkdirAll(dir, 0o755))
	check(os.WriteFile(dir+"/city.json", must(json.Marshal(c)), 0o644))
	check(streets.Save(dir+"/city.streets.geojson", all))
	check(os.WriteFile(dir+"/feed.csv", []byte("vehicle,t_ms,lon,lat,speed_mps,heading_deg\n"+strings.Join(rows, "")), 0o644))
}

// studyImported is studyTravel with a real cluster's estimates.
func (s *scene) studyImported(dir string, f fleet) {
	n, first := s.network(), time.Now().Truncate(24*time.Hour).AddDate(0, 0, -2).UnixMilli()
	var rows []string
	for _, r := range f.sample(s.reports(feed{accuracyM, 1, "frozen"})) {
		lon, lat := r.at.Degrees()
		rows = append(rows, r.row("", first+1000*int64(r.truth.second), streets.Point{lon, lat}))
	}
	writeCity(dir, s.streets, rows)
	gridline, c, stop := startCluster(dir)
	defer stop()
	gridline("query", "add-streets")
	gridline("history", "import", dir+"/feed.csv")
	for _, window := range []int32{300, 900} {
		fmt.Println(s.name, f, window, judgeTravel(s.drivenRoutes(n), func(r *drivenRoute, from, to int32) api.TravelTime {
			trip := client.Trip{Query: "streets"}
			for _, segment := range r.segments {
				trip.Segments = append(trip.Segments, n.ID(n.numbers[segment]))
			}
			return must(c.TravelTimes(context.Background(), trip, api.Period{FromMS: first + 1000*int64(from), ToMS: first + 1000*int64(to)}))[0]
		}, window))
	}
}

func optionsIn(dir string) client.Options {
	var manifest struct {
		API   []string
		Token string
	}
	check(json.Unmarshal(must(os.ReadFile(dir+"/data/cluster.json")), &manifest))
	return client.Options{API: manifest.API, Token: manifest.Token}
}

// startCluster returns a function that runs the program on it, a client, and a function that ends it.
func startCluster(dir string, flags ...string) (gridline func(...string), _ *client.Client, stop func()) {
	data := filepath.Join(dir, "data")
	up := exec.Command(os.Getenv("GRIDLINE"), append([]string{"up", "--city", dir + "/city.json", "--dir", data}, flags...)...)
	up.Stderr = os.Stderr
	ready := must(up.StdoutPipe())
	check(up.Start())
	must(ready.Read(make([]byte, 1<<16)))
	gridline = func(args ...string) {
		command := exec.Command(os.Getenv("GRIDLINE"), append(args, "--dir", data)...)
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		check(command.Run())
	}
	return gridline, must(client.New(optionsIn(dir))), func() {
		check(up.Process.Signal(os.Interrupt))
		_ = up.Wait()
		check(os.RemoveAll(data))
	}
}

// studyLive has a cluster alert on the blocked lanes of the first scene, beside the towns of the others. Every setting is the default.
func studyLive(dir string, scenes []string) {
	var towns []*study
	for _, name := range scenes[1:] {
		towns = append(towns, newStudy(name))
	}
	tiles, hook := layOut(dir, newStudy(scenes[0]), towns), must(net.Listen("tcp", "127.0.0.1:0"))
	url := "http://" + hook.Addr().String()
	gridline, c, stop := startCluster(dir, "--webhook-allow", url)
	defer stop()
	gridline("query", "add-streets")
	gridline("alert", "add", "queues", "--bottleneck", "--webhook", url+"/")
	origin := time.Now().Truncate(10 * time.Second).Add(20 * time.Second)
	ranking := func(region int) []api.Bottleneck {
		list, err := c.Bottlenecks(context.Background(), "streets", client.Search{Text: fmt.Sprintf("r%02d-", region)}, nil)
		if err != nil {
			fmt.Println(err)
		}
		return list.Bottlenecks
	}
	var mu sync.Mutex
	seen := map[string]bool{}
	go http.Serve(hook, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []struct {
			ID, Status string
			Labels     map[string]string
		}
		check(json.NewDecoder(r.Body).Decode(&list))
		elapsed := int32(math.Ceil(time.Since(origin).Seconds()))
		mu.Lock()
		defer mu.Unlock()
		for _, n := range list {
			var region, half int
			fmt.Println(elapsed, n.Status, n.ID, n.Labels["alertname"], n.Labels["segment"])
			if _, err := fmt.Sscanf(n.Labels["segment"], "r%2d-%d-", &region, &half); err != nil || n.Status != "firing" || seen[n.ID] || n.Labels["alertname"] != "GridlineBottleneck" {
				continue
			}
			t, ids := tiles[2*region+half], []string{n.Labels["segment"]}
			for _, b := range ranking(region) {
				if b.Head == ids[0] {
					ids = b.Segments
				}
			}
			seen[n.ID], t.alerts = true, append(t.alerts, alert{t.first + elapsed, t.segmentsOf(ids)})
		}
	}))
	go func() {
		for range time.Tick(stepS * time.Second) {
			for region := range regions {
				t, list := tiles[2*region], ranking(region)
				in, second := t.incidents[region%len(t.incidents)], t.first+int32(time.Since(origin).Seconds())
				mu.Lock()
				if second <= in.To && slices.ContainsFunc(t.alerts, in.explains) {
					t.ranks = append(t.ranks, 1+slices.IndexFunc(list, func(b api.Bottleneck) bool { return in.explains(alert{second, t.segmentsOf(b.Segments)}) }))
				}
				mu.Unlock()
			}
		}
	}()
	gridline("load", "--replay", dir+"/feed.csv", "--origin-ms", fmt.Sprint(origin.UnixMilli()))
	mu.Lock()
	printScores(tiles)
}

// printScores leaves out the alerts of the first window, which are of queues that were there when the feed began.
func printScores(tiles []*tile) {
	scores, ranks := map[string]*score{}, map[int]int{}
	for _, t := range tiles {
		if scores[t.name] == nil {
			scores[t.name] = new(score)
		}
		incidents := slices.DeleteFunc(slices.Clone(t.incidents), func(in incident) bool { return in.From != t.first+liveS })
		alerts := slices.DeleteFunc(t.alerts, func(a alert) bool { return a.second < t.first+liveS })
		scores[t.name].add(t.network, runS-liveS, incidents, t.truth, t.record(t.sent, false), alerts)
		for _, rank := range t.ranks {
			ranks[rank]++
		}
		if len(incidents) > 0 {
			fmt.Println(t.prefix(), "queues:", incidents[0].queues, "ranks:", t.ranks)
		}
	}
	for name, sc := range scores {
		fmt.Println(name, sc, sc.waits, sc.hours)
	}
	fmt.Println("looks by rank, where 0 is not listed:", ranks)
}
