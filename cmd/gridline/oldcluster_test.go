//go:build linux

package main

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
)

// This file runs a cluster of an earlier release, and kills it under load during transfers. testdata/released/make uses it.

var (
	oldProgram  = flag.String("old", "", "the program of an earlier release, for TestAnOldProgramsClusterIsUpgraded")
	oldArchive  = flag.String("old-archive", "", "the file in which its folders are saved, or without -old, from which they are read")
	oldSeed     = flag.Uint64("old-seed", 1, "draws its faults, and the moment at which it is killed")
	oldVehicles = flag.Int("old-vehicles", 2000, "how many vehicles report to it")
	oldStations = flag.Int("old-stations", 9, "how many stations it has")
	oldSettings = flag.String("old-settings", "", `further settings for its city file, such as "grace_ms": 2000,`)
)

// An oldRun is what the users of an old cluster know.
type oldRun struct {
	City          json.RawMessage
	Vehicles      int
	First, Killed int64      // seconds
	Statuses      [][]string // by second from First, and by vehicle
	Token         string
	Revoked       string
	Query         api.Registered
	History       []api.Answer // the bins that were complete, if the release had history
}

const (
	runFile       = "run.json"
	oldHorizon    = 40
	wholeOldCity  = `"area": {"type": "Polygon", "coordinates": [[[4.9, 51.9], [5.2, 51.9], [5.2, 52.2], [4.9, 52.2], [4.9, 51.9]]]}, "quantiles": [0.5], "epsilon": 0`
	drainedHelper = "station-99"
)

func (r *oldRun) speed(second int64, vehicle int) float64 {
	return float64(second%7) + float64(vehicle%8)
}

// send offers one second's readings of some vehicles to a station. Four in five are in one cell of station 0, which changes every 9 s.
func (r *oldRun) send(station, token string, second int64, vehicles []int) (statuses []string) {
	var readings []map[string]any
	for _, v := range vehicles {
		lon := 5.005
		if v >= r.Vehicles*4/5 {
			lon = 5.0005 + 0.001*float64(v%100)
		}
		readings = append(readings, map[string]any{"vehicle": fmt.Sprint(v), "time_ms": second * 1000, "lon": lon, "lat": 52.002 + 0.004*float64(second/9%5), "speed_mps": r.speed(second, v)})
	}
	body, _ := json.Marshal(map[string]any{"readings": readings})
	var ack struct {
		Others []struct {
			Index  int
			Status string
		}
	}
	if callJSON("POST", station+"/v1/readings", token, string(body), &ack) != nil {
		return slices.Repeat([]string{"unknown"}, len(vehicles))
	}
	statuses = slices.Repeat([]string{"saved"}, len(vehicles))
	for _, other := range ack.Others {
		statuses[other.Index] = other.Status
	}
	return statuses
}

// callJSON uses no client, since it must speak to every release.
func callJSON(method, url, token, body string, into any) error {
	request, err := http.NewRequest(method, url, bytes.NewBufferString(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}
	response, err := (&http.Client{Timeout: harness.Timeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, text)
	} else if err != nil || into == nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (r *oldRun) completeBins(gateway, token string) ([]api.Answer, error) {
	var history struct{ Answers []api.Answer }
	err := callJSON("POST", gateway+"/v1/history", token, fmt.Sprintf(`{"step_s": 5, "from_ms": %d, "to_ms": %d}`, r.First/5*5000, r.Killed/5*5000), &history)
	return slices.DeleteFunc(history.Answers, func(a api.Answer) bool { return a.Status != api.OK }), err
}

type oldCluster struct {
	*cluster.Manifest
	t         *testing.T
	processes map[string]*os.Process
}

func (c *oldCluster) node(name string) cluster.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n cluster.Node) bool { return n.Name == name })]
}

func (c *oldCluster) start(name string, argv ...string) {
	command := exec.Command(argv[0], argv[1:]...)
	check(c.t, command.Start())
	go command.Wait()
	c.t.Cleanup(func() { command.Process.Kill() })
	c.processes[name] = command.Process
}

func (c *oldCluster) restart(name string, flags ...string) {
	c.processes[name].Kill()
	time.Sleep(300 * time.Millisecond)
	c.start(name, append(c.node(name).Argv, flags...)...)
}

func (c *oldCluster) call(method, path, body string, into any) {
	c.t.Helper()
	check(c.t, callJSON(method, c.API[0]+path, c.Token, body, into))
}

// runOldProgram leaves the folder of a killed cluster in dir, with its runFile.
func runOldProgram(t *testing.T, dir string) {
	r, c := &oldRun{Vehicles: *oldVehicles}, &oldCluster{t: t, processes: map[string]*os.Process{}}
	var stations []map[string]any
	for id := range *oldStations {
		stations = append(stations, map[string]any{"id": id, "lon": 5 + 0.1*(float64(id%9)+0.5)/9 + 0.011*float64(min(id/9, 1)), "lat": 52.01 + 0.0009*float64(id/9)})
	}
	list, _ := json.Marshal(stations)
	r.City = fmt.Appendf(nil, `{%s "bbox": [5, 52, 5.1, 52.02], "resend_horizon_s": %d, "stations": %s}`, *oldSettings, oldHorizon, list)
	cityFile := filepath.Join(t.TempDir(), "city.json")
	check(t, os.WriteFile(cityFile, r.City, 0o600))
	c.start("up", *oldProgram, "up", "--city", cityFile, "--dir", dir, "--gateways", "1")
	harness.Await(t, "the old cluster", func() bool {
		var err error
		c.Manifest, err = cluster.ReadManifest(dir)
		return err == nil
	})
	for _, n := range c.Nodes {
		c.processes[n.Name], _ = os.FindProcess(n.PID)
	}
	c.furnish(r, dir)
	c.sendUntilKilled(r)
	text, _ := json.Marshal(r)
	check(t, os.WriteFile(filepath.Join(dir, runFile), text, 0o600))
}

func helperLike(station cluster.Node, dir string) []string {
	argv := slices.Clone(station.Argv)
	for flag, value := range map[string]string{"--id": "99", "--dir": filepath.Join(dir, drainedHelper), "--http": "127.0.0.1:0", "--listen": "127.0.0.1:0"} {
		argv[slices.Index(argv, flag)+1] = value
	}
	return argv
}

// furnish gives the cluster one of each thing that must survive, and its hot station a narrow uplink.
func (c *oldCluster) furnish(r *oldRun, dir string) {
	c.start(drainedHelper, helperLike(c.node("station-0"), dir)...)
	harness.Await(c.t, "a drain", func() bool {
		return exec.Command(*oldProgram, "drain", drainedHelper, "--wait", "--dir", dir).Run() == nil
	})
	c.restart("station-0", "--uplink-mbit", fmt.Sprint(float64(r.Vehicles)/4200))
	harness.Await(c.t, "the hot station", func() bool { return callJSON("GET", c.node("station-0").HTTP+"/healthz", c.Token, "", nil) == nil })

	c.call("PUT", "/v1/queries/all", `{"window_s": 5, "refresh_s": 1, `+wholeOldCity+`}`, &r.Query)
	c.call("PUT", "/v1/alerts/slow", `{"query": "all", "quantile": 0.5, "below_mps": 1}`, nil)
	for name, secret := range map[string]*string{"kept": &r.Token, "revoked": &r.Revoked} {
		var token api.Token
		c.call("PUT", "/v1/tokens/"+name, `{"rights": ["send", "read"]}`, &token)
		*secret = token.Secret
	}
	c.call("DELETE", "/v1/tokens/revoked", "", nil)
}

// sendUntilKilled runs for long enough that the logs begin with snapshots. With an odd seed, one station dies and another
// restarts before the end, which leaves stopped logs that are not settled.
func (c *oldCluster) sendUntilKilled(r *oldRun) {
	const seconds = 2 * oldHorizon
	random := rand.New(rand.NewPCG(*oldSeed, 0))
	victims, faultAt := random.Perm(*oldStations-1), seconds-5-random.IntN(20)
	r.First = time.Now().Unix() + 3
	r.Killed = r.First + seconds
	at := func(second, ms int) { time.Sleep(time.Until(time.Unix(r.First+int64(second), int64(ms)*1e6))) }

	// Most vehicles report on time. Some are ahead, some race the seal, and some are late.
	delaysMS := []int{100, 300, 500, 700, 900, 200, 600, -1500, 1450, 2500}
	hasLadder := strings.Contains(*oldSettings, "later_graces_ms")
	if hasLadder {
		delaysMS = append(delaysMS, 4200, 9000, 14_700, 19_000, 31_000)
	}
	var sending sync.WaitGroup
	for second := range seconds + 3 {
		statuses := make([]string, r.Vehicles)
		r.Statuses = append(r.Statuses, statuses)
		for part, delay := range delaysMS {
			var vehicles []int
			for v := part; v < r.Vehicles; v += len(delaysMS) {
				vehicles = append(vehicles, v)
			}
			sending.Go(func() {
				at(second, delay)
				station := c.node(fmt.Sprint("station-", 1+(second+part)%(*oldStations-1)))
				for i, status := range r.send(station.HTTP, c.Token, r.First+int64(second), vehicles) {
					statuses[vehicles[i]] = status
				}
				if hasLadder && second%3 == 0 { // Repeats fall in later graces than the copies that count.
					at(second, delay+17_000)
					for i, status := range r.send(station.HTTP, c.Token, r.First+int64(second), vehicles) {
						if status == "saved" || statuses[vehicles[i]] != "saved" && status == "unknown" {
							statuses[vehicles[i]] = status
						}
					}
				}
			})
		}
	}
	at(faultAt, random.IntN(1000))
	if *oldSeed%2 == 1 {
		c.processes[fmt.Sprint("station-", 1+victims[0])].Kill()
		c.restart(fmt.Sprint("station-", 1+victims[1]))
	}
	at(seconds-2, 0)
	r.History, _ = r.completeBins(c.API[0], c.Token)
	var plan struct{ Cells []json.RawMessage }
	c.call("GET", "/v1/plan", "", &plan)
	if len(plan.Cells) == 0 {
		c.t.Error("no cell is split")
	}
	at(seconds, random.IntN(1000))
	for _, i := range random.Perm(len(c.Nodes)) { // The pauses leave entries that only some members have.
		c.processes[c.Nodes[i].Name].Kill()
		time.Sleep(time.Duration(random.IntN(1500/len(c.Nodes))) * time.Millisecond)
	}
	c.processes[drainedHelper].Kill()
	c.processes["up"].Kill()
	sending.Wait()
}

// packFolder leaves out the files that name the machine's paths and ports.
func packFolder(t *testing.T, dir, archive string) {
	for _, name := range []string{"logs", cluster.ManifestFile, "ports.json"} {
		check(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	var packed bytes.Buffer
	compressor, _ := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(128<<20))
	files := tar.NewWriter(compressor)
	check(t, files.AddFS(os.DirFS(dir)))
	check(t, files.Close())
	check(t, compressor.Close())
	check(t, os.WriteFile(archive, packed.Bytes(), 0o644))
}

// unpacking lets one folder be unpacked at a time. Each takes some hundred megabytes, and several times that with the race detector.
var unpacking sync.Mutex

func unpackFolder(t *testing.T, archive, dir string) {
	unpacking.Lock()
	defer unpacking.Unlock()
	packed, err := os.ReadFile(archive)
	check(t, err)
	plain, _ := zstd.NewReader(bytes.NewReader(packed))
	defer plain.Close()
	files := tar.NewReader(plain)
	for header, err := files.Next(); err != io.EOF; header, err = files.Next() {
		check(t, err)
		path := filepath.Join(dir, header.Name)
		if header.FileInfo().IsDir() {
			check(t, os.MkdirAll(path, 0o700))
			continue
		}
		b := make([]byte, header.Size)
		_, err = io.ReadFull(files, b)
		check(t, err)
		check(t, os.WriteFile(path, bytes.TrimRight(b, "\x00"), 0o600)) // etcd's logs are 64 MB, and nearly all zeros.
		check(t, os.Truncate(path, header.Size))
	}
}
