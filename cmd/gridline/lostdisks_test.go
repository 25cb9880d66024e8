package main

import (
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// A diskLossTest is a cluster in which all the members of one group are about to lose data.
type diskLossTest struct {
	*harness.Cluster
	t        *testing.T
	members  []string
	home     city.Station
	vehicles *client.Sender
}

func startDiskLossTest(t *testing.T) *diskLossTest {
	d := &diskLossTest{t: t, Cluster: harness.Start(t, harness.SmallCity(), nil)}
	d.home = d.Target.City.Stations[0]
	status := d.AwaitStatus("the groups", func(s api.Status) bool { return len(s.Groups) > 0 })
	for _, id := range status.Groups[0].Members {
		d.members = append(d.members, city.StationID(id).Name())
	}
	var err error
	d.vehicles, err = client.NewSender([]string{d.Node(d.members[0]).HTTP}, client.SendOptions{Token: d.ClientOptions().Token})
	check(t, err)
	t.Cleanup(func() { d.vehicles.Close() })
	return d
}

func (d *diskLossTest) offer(r client.Reading) client.ReadingStatus {
	statuses, err := d.vehicles.Send(d.t.Context(), []client.Reading{r})
	check(d.t, err)
	return statuses[0]
}

// save sends fresh readings until one is saved.
func (d *diskLossTest) save() (r client.Reading) {
	d.Await("a reading to be saved", func() bool {
		r, _ = client.NewReading("bus", time.Now(), d.home.Lon, d.home.Lat, 10)
		return d.offer(r) == client.Saved
	})
	return r
}

func (d *diskLossTest) askAbout(r client.Reading, patience time.Duration) api.Answer {
	area := api.Box(d.home.Lon-1e-4, d.home.Lat-1e-4, d.home.Lon+1e-4, d.home.Lat+1e-4)
	a, err := d.Gateways.Ask(d.t.Context(), api.Question{
		Area: area, Quantiles: []float64{0.5}, WindowS: 1, EndMS: (r.Second() + 1).Millis(), PatienceS: new(patience.Seconds()),
	})
	check(d.t, err)
	return a
}

// restart kills some nodes, does something to their folders, and starts them again.
func (d *diskLossTest) restart(names []string, damage func(i int, dir string)) {
	for _, name := range names {
		d.Kill(name)
	}
	for i, name := range names {
		damage(i, d.Node(name).DataDir)
		check(d.t, d.Restart(name))
	}
	for _, name := range names {
		check(d.t, d.AwaitHealthy(d.t.Context(), name))
	}
}

// hasWritten reports whether a station's files hold the home's frame of a second. Their times cannot tell that,
// since a file is created before it is written, and a slow station writes old seconds.
func (d *diskLossTest) hasWritten(name string, second reading.Second) bool {
	const prefixSize = 12 // a frame's size and checksum
	files, _ := filepath.Glob(filepath.Join(d.Node(name).DataDir, "frames", "*"))
	for _, file := range files {
		for rest, _ := os.ReadFile(file); len(rest) > prefixSize; {
			end := min(prefixSize+int(binary.LittleEndian.Uint32(rest)), len(rest))
			encoded, err := frame.Decompress(nil, rest[prefixSize:end])
			if group, s, ok := frame.Peek(encoded); err == nil && ok && group == d.home.ID && s == second {
				return true
			}
			rest = rest[end:]
		}
	}
	return false
}

func (d *diskLossTest) reportsLoss() bool {
	return slices.ContainsFunc(d.Nodes(), func(n cluster.Node) bool {
		request, _ := http.NewRequest(http.MethodGet, n.HTTP+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+d.ClientOptions().Token)
		response, err := http.DefaultClient.Do(request)
		check(d.t, err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return len(matches(`(?m)^gridline_coordinator_lost_logs ([1-9])`, string(text))) > 0
	})
}

func TestReadingsLostWithAllOfAGroupsDisksAreIncompleteAndNewOnesAreSaved(t *testing.T) {
	long.Waits(t, "each case waits for over a minute")
	t.Parallel()
	for name, oldCopies := range map[string]int{"emptied": 0, "put back from copies": city.GroupSize} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDiskLossTest(t)
			copies := t.TempDir()
			d.save()
			for _, name := range d.members[:oldCopies] {
				check(t, os.CopyFS(filepath.Join(copies, name), os.DirFS(d.Node(name).DataDir)))
			}
			lost := d.save()
			d.AwaitStatus("the coordinators to learn of the seal", func(s api.Status) bool {
				return s.Groups[0].SealedMS > lost.Time
			})

			d.restart(d.members, func(i int, dir string) {
				check(t, os.RemoveAll(dir))
				if i < oldCopies {
					check(t, os.CopyFS(dir, os.DirFS(filepath.Join(copies, d.members[i]))))
				}
			})
			fresh := d.save()
			d.restart([]string{"merger-0", "merger-1"}, func(int, string) {})

			if a := d.askAbout(fresh, harness.Timeout); a.Status != api.OK {
				t.Errorf("a new second is %s, with count %d", a.Status, a.Count)
			}
			if a := d.askAbout(lost, 2*time.Second); a.Status != api.Incomplete {
				t.Errorf("the lost second is %s, with count %d", a.Status, a.Count)
			}
			if ack := d.offer(lost); ack != client.Expired {
				t.Errorf("a resend of the lost reading is %v", ack)
			}
			if !d.reportsLoss() {
				t.Error("no metric shows the loss")
			}
		})
	}
}

func TestALostFolderThatIsPutBackHasItsFramesServedAgain(t *testing.T) {
	long.Waits(t, "it waits for a group to begin anew")
	t.Parallel()
	d := startDiskLossTest(t)
	found := filepath.Join(t.TempDir(), "found")
	lost := d.save()
	d.Await("the frame to be on disk", func() bool { return d.hasWritten(d.members[0], lost.Second()) })
	d.restart(d.members, func(i int, dir string) {
		if i == 0 {
			check(t, os.Rename(dir, found))
		}
		check(t, os.RemoveAll(dir))
	})
	d.restart(d.members[:1], func(_ int, dir string) {
		check(t, os.RemoveAll(dir))
		check(t, os.Rename(found, dir))
	})
	d.restart([]string{"merger-0", "merger-1"}, func(int, string) {})
	if a := d.askAbout(lost, harness.Timeout); a.Status != api.OK {
		t.Errorf("the second that was found again is %s", a.Status)
	}
}

func TestRunningNodesGoOnBesideCoordinatorsWhoseDisksWereAllEmptied(t *testing.T) {
	t.Parallel()
	d := startDiskLossTest(t)
	coordinators := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	d.save()
	for _, name := range coordinators {
		d.Kill(name)
	}
	for _, name := range coordinators {
		check(t, os.RemoveAll(d.Node(name).DataDir))
		check(t, d.Restart(name))
	}
	awaitStatusText(t, d.Cluster, "the coordinators have no cluster, but nodes of one are calling")
	d.save()
	for _, name := range d.members {
		if !d.Running(name) {
			t.Errorf("%s has stopped: %s", name, d.ExitReason(name))
		}
	}
}
