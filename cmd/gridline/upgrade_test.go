//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/faults/clock"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

var upgradeTrouble = flag.String("upgrade-trouble", "none", "what goes wrong in TestAnOldProgramsClusterIsUpgraded")

// upgradeTroubles each start the new program on an old folder. One station's id is theirs to use.
var upgradeTroubles = map[string]func(u *upgraded, victim string){
	"none": func(u *upgraded, _ string) { u.launch() },
	"an-empty-disk": func(u *upgraded, victim string) {
		check(u.t, os.RemoveAll(filepath.Join(u.dir, victim)))
		u.launch()
	},
	"an-empty-coordinator": func(u *upgraded, _ string) {
		check(u.t, os.RemoveAll(filepath.Join(u.dir, "coordinator-0")))
		u.launch()
	},
	"a-log-without-its-end": func(u *upgraded, victim string) {
		segments, _ := filepath.Glob(filepath.Join(u.dir, victim, "logs", "*.wal"))
		for _, path := range segments {
			check(u.t, os.Truncate(path, 8<<10))
		}
		u.launch()
	},
	"a-station-away": func(u *upgraded, victim string) {
		u.launchWithout(victim)
		u.awaitStatus("a word of the station that is away", func(s api.Status) bool {
			return slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool {
				return strings.Contains(g.Repair, "before the upgrade are incomplete until the return of "+victim)
			})
		})
		u.savesNewReadings()
		for second := u.Killed - 2; second <= u.Killed+2; second++ {
			if a := u.ask(second, 1, 1); a.Status != api.Incomplete {
				u.checkAnswer(second, a)
			}
		}
		check(u.t, u.Restart(victim))
	},
	"crashes": func(u *upgraded, _ string) {
		u.launch()
		random := rand.New(rand.NewPCG(uint64(u.First), 0))
		for round := range 5 {
			time.Sleep(time.Duration(random.IntN(1500*(round+1))) * time.Millisecond)
			for _, n := range u.Nodes() {
				u.Kill(n.Name)
			}
			for _, n := range u.Nodes() {
				check(u.t, u.Restart(n.Name))
			}
		}
	},
	"a-long-stop": func(u *upgraded, _ string) {
		u.setClock(u.Killed + 3000)
		u.launch()
	},
	"new-disks-and-a-drain": func(u *upgraded, victim string) {
		u.launch()
		u.resend()
		check(u.t, u.gateways.Drain(u.t.Context(), victim))
		u.awaitStatus("the drain", func(s api.Status) bool { return isDrained(s, victim) })
		u.Kill(victim)
		harness.Await(u.t, "the removal of the vehicles' ids", func() bool {
			files, _ := filepath.Glob(filepath.Join(u.dir, "station-*", "logs", "*.[rw]a*"))
			return len(files) == 0
		})
		for _, n := range u.Nodes() {
			if n.Station != nil && n.Name != victim {
				u.Kill(n.Name)
				check(u.t, os.RemoveAll(n.DataDir))
				check(u.t, u.Restart(n.Name))
				harness.Await(u.t, n.Name, func() bool { return u.Health(u.t.Context(), n.Name) == nil })
			}
		}
		u.Kill("merger-0")
		u.Kill("merger-1")
		check(u.t, cmp.Or(u.Restart("merger-0"), u.Restart("merger-1")))
	},
}

func TestFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	long.Waits(t, "it starts seventeen clusters")
	if !clock.Available {
		t.Skip("the nodes' clocks cannot be set to the time of the stored folders")
	}
	names := []string{
		"format-1/none", "format-2/none", "format-3/none", "format-4/none", "format-5/none", "format-6/none",
		"format-1/crashes", "format-2/a-long-stop", "format-3/an-empty-disk", "format-4/a-log-without-its-end", "format-5/a-station-away", "format-6/new-disks-and-a-drain",
		"format-7/none", "format-7/crashes", "format-8/none", "format-8/crashes",
		"format-8-graces/none",
	}
	if long.Enabled() { // With the race detector, the archive's five thousand files for the long stop take the mergers over ten minutes.
		names = append(names, "format-8-graces/crashes", "format-8-graces/a-long-stop", "format-8-graces/an-empty-disk")
	}
	for i, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			format, trouble := filepath.Split(name)
			unpackFolder(t, filepath.Join("testdata/released", format)+".tar.zst", dir)
			checkUpgrade(t, dir, trouble, i)
		})
	}
}

func TestAnUpgradeWhoseStopOutlastsTheRetentionKeepsTheLastBin(t *testing.T) {
	long.Waits(t, "it starts two clusters")
	if !clock.Available {
		t.Skip("the nodes' clocks cannot be set to the time of the stored folders")
	}
	for format, away := range map[string]string{"format-6": "", "format-3": "station-1"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			unpackFolder(t, filepath.Join("testdata/released", format)+".tar.zst", dir)
			u := openOldRun(t, dir)
			u.setClock(u.Killed + 3*int64(u.place.RetentionS))
			if away == "" {
				u.launch()
			} else {
				u.launchWithout(away)
				u.savesNewReadings()
				check(t, u.Restart(away))
			}
			from, bin := u.awaitLastBin()
			var saved, unknown uint64
			for _, status := range slices.Concat(u.Statuses[from-u.First : min(from+5-u.First, int64(len(u.Statuses)))]...) {
				switch status {
				case "saved":
					saved++
				case "unknown":
					unknown++
				}
			}
			if saved == 0 || bin.Count < saved || bin.Count > saved+unknown {
				t.Errorf("the bin that was open at the stop has %d readings, of %d saved and %d unknown", bin.Count, saved, unknown)
			}
			u.savesNewReadings()
		})
	}
}

func TestAnOldProgramsClusterIsUpgraded(t *testing.T) {
	dir := t.TempDir()
	switch {
	case *oldProgram != "":
		runOldProgram(t, dir)
		if *oldArchive != "" {
			packFolder(t, dir, *oldArchive)
		}
	case *oldArchive != "":
		unpackFolder(t, *oldArchive, dir)
	default:
		t.Skip("it needs -old or -old-archive")
	}
	checkUpgrade(t, dir, *upgradeTrouble, int(*oldSeed))
}

// An upgraded cluster runs this program on the folder of an oldRun.
type upgraded struct {
	*cluster.Cluster
	oldRun
	t        *testing.T
	dir      string
	place    *city.City
	offset   int64 // of the nodes' clocks, in seconds
	gateways *client.Client

	healthLogged sync.Once
}

// clockFile, in a cluster's folder, has the seconds by which its nodes move their clocks as they start.
const clockFile = "clock"

func init() {
	if at := slices.Index(os.Args, "--dir"); at > 0 && at+1 < len(os.Args) {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(os.Args[at+1]), clockFile))
		if seconds, _ := strconv.Atoi(string(text)); seconds != 0 {
			if err := clock.Shift(os.Getpid(), time.Duration(seconds)*time.Second); err != nil {
				panic(err)
			}
		}
	}
}

func (u *upgraded) setClock(second int64) {
	u.offset = second - time.Now().Unix()
	check(u.t, os.WriteFile(filepath.Join(u.dir, clockFile), fmt.Append(nil, u.offset), 0o600))
}

func (u *upgraded) now() int64 { return time.Now().Unix() + u.offset }

func openOldRun(t *testing.T, dir string) *upgraded {
	u := &upgraded{t: t, dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, runFile))
	check(t, cmp.Or(err, json.Unmarshal(text, &u.oldRun)))
	u.place, err = city.Parse(u.City)
	check(t, err)
	return u
}

func checkUpgrade(t *testing.T, dir, trouble string, victim int) {
	u := openOldRun(t, dir)
	u.setClock(u.Killed + 3)
	upgradeTroubles[trouble](u, city.StationID(victim%len(u.place.Stations)).Name())
	u.resend()
	u.savesNewReadings()
	for i := range u.Statuses {
		u.checkAnswer(u.First+int64(i), u.ask(u.First+int64(i), 1, 30))
	}
	stopped := u.First + int64(len(u.Statuses))
	if a := u.ask(stopped, max(1, int(u.now()-stopped)/1000*1000), 60); a.Status != api.Empty || a.Observed != 0 {
		t.Errorf("the time in which the cluster was stopped reads as %+v", a)
	}
	u.checkWhatWasRegistered()
	if u.place.Schedule.Late() > 0 {
		u.checkAllBins()
	} else {
		u.checkLastBin()
	}
}

func (u *upgraded) launch() { u.launchAfter(func() error { return nil }) }

// launchWithout locks a node out of its folder until it is dead. A slow launch would otherwise give it time to report.
func (u *upgraded) launchWithout(absent string) {
	folder, err := os.Open(filepath.Join(u.dir, absent))
	check(u.t, err)
	defer folder.Close()
	u.launchAfter(sync.OnceValue(func() error { return syscall.Flock(int(folder.Fd()), syscall.LOCK_EX) }))
	u.Kill(absent)
	check(u.t, syscall.Flock(int(folder.Fd()), syscall.LOCK_UN))
}

// launchAfter calls prepare before each start of a node.
func (u *upgraded) launchAfter(prepare func() error) {
	var err error
	u.Cluster, err = cluster.Launch(cluster.Config{City: u.place, Dir: u.dir, Gateways: 1, Enter: func(string) error { return prepare() }})
	check(u.t, err)
	u.t.Cleanup(func() {
		for _, n := range u.Nodes() {
			if text, _ := os.ReadFile(n.Log); u.t.Failed() {
				u.t.Logf("%s: %v\n%s", n.Name, u.Running(n.Name), text[max(0, len(text)-3000):])
			}
		}
		u.Stop()
	})
	harness.Launch(u.t, strings.Join(helperLike(u.Node("station-0"), u.dir)[1:], " "))
	u.gateways, err = client.New(client.Options{API: u.Manifest().API, Token: u.Manifest().Token})
	check(u.t, err)
}

func (u *upgraded) awaitStatus(what string, wanted func(api.Status) bool) {
	harness.Await(u.t, what, func() bool {
		s, err := u.gateways.Status(u.t.Context())
		return err == nil && wanted(s)
	})
}

func isDrained(s api.Status, name string) bool {
	return slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Name == name && n.Drained })
}

// settle sends a second's readings, with a token from before the upgrade, until each has a final status.
func (u *upgraded) settle(second int64) []string {
	statuses := make([]string, u.Vehicles)
	for began := time.Now(); time.Since(began) < harness.Timeout; time.Sleep(100 * time.Millisecond) {
		var open []int
		for v, status := range statuses {
			if status != "saved" && status != "late" && status != "expired" {
				open = append(open, v)
			}
		}
		if open == nil {
			return statuses
		}
		station := u.Node(city.StationID(rand.IntN(len(u.place.Stations))).Name())
		for i, status := range u.send(station.HTTP, u.Token, second, open) {
			statuses[open[i]] = status
		}
		if age := u.now() - second; age < oldHorizon && slices.Contains(statuses, "expired") { // Readings are stamped at their second's start.
			u.t.Errorf("readings of second %d are expired after %d s", second-u.Killed, age)
		}
	}
	u.t.Errorf("readings of second %d get no final status in time; the last are %v", second-u.Killed, slices.Compact(slices.Sorted(slices.Values(statuses))))
	u.healthLogged.Do(u.logHealth)
	return statuses
}

// logHealth says what each node waits for. The logs may not, by the end of the test.
func (u *upgraded) logHealth() {
	var asking sync.WaitGroup
	for _, n := range u.Nodes() {
		asking.Go(func() {
			if err := u.Health(u.t.Context(), n.Name); err != nil {
				u.t.Logf("%s is not healthy: %v", n.Name, err)
			}
		})
	}
	asking.Wait()
}

// resend sends the last seconds again. Each reading keeps its status, or gets its first.
func (u *upgraded) resend() {
	const seconds = oldHorizon * 3 / 4
	done := make(chan map[string]int)
	for i := len(u.Statuses) - seconds; i < len(u.Statuses); i++ {
		go func() {
			changes, second := map[string]int{}, u.First+int64(i)
			for v, status := range u.settle(second) {
				if status == "expired" {
					changes["beyond the horizon"]++
					continue
				}
				changes[u.Statuses[i][v]+" to "+status]++
				u.Statuses[i][v] = status
			}
			done <- changes
		}()
	}
	all := map[string]int{}
	for range seconds {
		for change, n := range <-done {
			all[change] += n
		}
	}
	u.t.Logf("resent by %d s after the stop: %v", u.now()-u.Killed, all)
	for change, n := range all {
		if from, to, _ := strings.Cut(change, " to "); (from == "saved" || from == "late") && from != to {
			u.t.Errorf("%d readings went from %s", n, change)
		}
	}
}

func (u *upgraded) savesNewReadings() {
	var second int64
	harness.Await(u.t, "a second in which all readings are saved", func() bool {
		second = max(u.now(), u.Killed+5) + 1
		return !slices.ContainsFunc(u.settle(second), func(status string) bool { return status != "saved" })
	})
	if a := u.ask(second, 1, 30); a.Count != uint64(u.Vehicles) {
		u.t.Errorf("new readings are answered as %+v", a)
	}
}

func (u *upgraded) ask(from int64, seconds, patience int) (a api.Answer) {
	question := fmt.Sprintf(`{"window_s": %d, "end_ms": %d, "patience_s": %d, %s}`, seconds, (from+int64(seconds))*1000, patience, wholeOldCity)
	harness.Await(u.t, "an answer", func() bool {
		return callJSON("POST", u.Manifest().API[0]+"/v1/ask", u.Manifest().Token, question, &a) == nil
	})
	return a
}

// checkAnswer holds the answer for one second against what its senders were told.
func (u *upgraded) checkAnswer(second int64, a api.Answer) {
	var speeds []float64
	var unknown uint64
	for v, status := range u.Statuses[second-u.First] {
		if status == "saved" {
			speeds = append(speeds, u.speed(second, v))
		} else if status == "unknown" {
			unknown++
		}
	}
	slices.Sort(speeds)
	switch saved := uint64(len(speeds)); {
	case a.Status != api.OK && a.Status != api.Empty:
		u.t.Fatalf("second %d is answered as %+v", second-u.Killed, a)
	case a.Count < saved || a.Count > saved+unknown:
		u.t.Errorf("second %d has %d readings, of %d saved and %d unknown", second-u.Killed, a.Count, saved, unknown)
	case a.Count == saved && saved > 0 && a.Values[0].SpeedMPS != speeds[(saved-1)/2]:
		u.t.Errorf("second %d has the median %v, and not %v", second-u.Killed, a.Values[0].SpeedMPS, speeds[(saved-1)/2])
	}
}

func (u *upgraded) checkWhatWasRegistered() {
	t, ctx := u.t, u.t.Context()
	if q, err := u.gateways.Query(ctx, "all"); err != nil || q.CreatedMS != u.Query.CreatedMS || q.WindowS != 5 || u.Query.Generation != 0 && q.Generation != u.Query.Generation {
		t.Errorf("the query is %+v, %v, and was %+v", q, err, u.Query)
	}
	since := u.now()
	harness.Await(t, "the query's next answer", func() bool {
		a, _ := u.gateways.Latest(ctx, "all")
		return a.EndMS > since*1000 && (a.Status == api.OK || a.Status == api.Empty)
	})
	if _, err := u.gateways.Alert(ctx, "slow"); err != nil {
		t.Errorf("the alert rule: %v", err)
	}
	gateway := u.Manifest().API[0]
	if err := callJSON("GET", gateway+"/v1/queries", u.Revoked, "", nil); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("a revoked token gets %v", err)
	}
	u.awaitStatus("the drained station", func(s api.Status) bool { return isDrained(s, drainedHelper) })
	bins, err := u.completeBins(gateway, u.Token)
	for _, old := range u.History {
		if !slices.ContainsFunc(bins, func(a api.Answer) bool {
			hasGrown := u.place.Schedule.Late() > 0 && !old.Final && a.Count > old.Count // checkAllBins says by how much
			return a.EndMS == old.EndMS && (hasGrown || a.Count == old.Count && reflect.DeepEqual(a.Values, old.Values))
		}) {
			t.Errorf("history lacks %+v: %v", old, err)
		}
	}
}

// checkLastBin waits for the bin of history that was open at the stop, in a city whose bins take 5 s.
func (u *upgraded) checkLastBin() {
	if u.place.HistoryBinS != 5 {
		return
	}
	from, bin := u.awaitLastBin()
	if want := u.ask(from, 5, 30).Count; bin.Count != want {
		u.t.Errorf("the bin that was open at the stop has %d readings, and not %d", bin.Count, want)
	}
}

// checkAllBins waits until history and the archive have the readings whose later graces were open at the stop, each once.
func (u *upgraded) checkAllBins() {
	from, to := (u.First+4)/5*5, (u.Killed-1)/5*5+5 // The last was open at the stop.
	figures := func(a api.Answer) string { return fmt.Sprint(a.Status, " ", a.Count) }
	var want []string
	for start := from; start < to; start += 5 {
		want = append(want, figures(u.ask(start, 5, 30)))
	}
	period := fmt.Sprintf(`"step_s": 5, "from_ms": %d, "to_ms": %d`, from*1000, to*1000)
	for path, request := range map[string]string{"/v1/history": "{" + period + "}", "/v1/ask": "{" + period + ", " + wholeOldCity + "}"} {
		var got []string
		for began := time.Now(); !slices.Equal(got, want) && time.Since(began) < harness.Timeout; time.Sleep(500 * time.Millisecond) {
			var reply struct{ Answers []api.Answer }
			if callJSON("POST", u.Manifest().API[0]+path, u.Manifest().Token, request, &reply) != nil {
				continue
			}
			got = nil
			for _, a := range reply.Answers {
				got = append(got, figures(a))
			}
		}
		if !slices.Equal(got, want) {
			u.t.Errorf("the bins of %s are %q, and not %q", path, got, want)
		}
	}
}

func (u *upgraded) awaitLastBin() (from int64, _ api.Answer) {
	from = (u.Killed - 1) / 5 * 5
	var bins []api.Answer
	harness.Await(u.t, "the bin that was open at the stop", func() bool {
		bins, _ = u.gateways.History(u.t.Context(), api.HistoryRequest{FromMS: from * 1000, ToMS: (from + 5) * 1000})
		return len(bins) == 1 && bins[0].Status != api.Incomplete
	})
	return from, bins[0]
}
