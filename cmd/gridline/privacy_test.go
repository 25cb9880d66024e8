package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// filesWith returns the files at or under a path that hold any of some bytes.
func filesWith(root string, needles ...[]byte) (found []string) {
	filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
		if text, _ := os.ReadFile(path); holdsAny(text, needles) {
			found = append(found, path)
		}
		return nil
	})
	return found
}

func holdsAny(text []byte, needles [][]byte) bool {
	for _, needle := range needles {
		if bytes.Contains(text, needle) {
			return true
		}
	}
	return false
}

// spellings are the ways in which a vehicle might be written down.
func spellings(vehicle string) [][]byte {
	id := reading.VehicleID(vehicle)
	return [][]byte{
		[]byte(vehicle), fmt.Append(nil, id), fmt.Appendf(nil, "%x", id),
		binary.LittleEndian.AppendUint64(nil, id), binary.BigEndian.AppendUint64(nil, id), binary.AppendUvarint(nil, id),
	}
}

// privacyHorizonS is a short resend horizon, so that readings soon leave the logs.
const privacyHorizonS = 4

func TestAVehicleIsNamedNowhereButInTheLogsOfStationsAndLeavesThose(t *testing.T) {
	long.Waits(t, "the logs must be cut twice")
	t.Parallel()
	tc := &harness.Launcher{Dir: t.TempDir(), CityFile: filepath.Join(t.TempDir(), "city.json")}
	check(t, os.WriteFile(tc.CityFile, fmt.Appendf(nil, `{"bbox": [0, 0, 0.02, 0.02], "grace_ms": 1500, "resend_horizon_s": %d, "stations": [
		{"id": 0, "lon": 0, "lat": 0}, {"id": 1, "lon": 0.02, "lat": 0}, {"id": 2, "lon": 0, "lat": 0.02}, {"id": 3, "lon": 0.02, "lat": 0.02}]}`, privacyHorizonS), 0o600))
	tc.Up(t)
	_, err := tc.Connect(t).PutQuery(t.Context(), "all", api.Query{Area: api.Box(-1, -1, 1, 1), Quantiles: []float64{0.5}, WindowS: 600, RefreshS: 1})
	check(t, err)

	t.Run("idle", func(t *testing.T) { traceVehicle(t, tc, "WVWZZZ1KZ6W123456") })
	harness.Launch(t, "load --rate 2000 --dir "+tc.Dir)
	t.Run("busy", func(t *testing.T) { traceVehicle(t, tc, "14627333968358193854") })
}

// traceVehicle sends readings that get every status from one vehicle, and looks for it until it is gone.
func traceVehicle(t *testing.T, r *harness.Launcher, vehicle string) {
	var shown []byte
	needles := spellings(vehicle)
	harness.Await(t, "a reading is saved, and found on two disks", func() bool {
		now := time.Now().UnixMilli()
		one := func(ms int64, lon, speed float64) string {
			return fmt.Sprintf(`{"vehicle": %q, "time_ms": %d, "lon": %v, "lat": 0.001, "speed_mps": %v}`, vehicle, ms, lon, speed)
		}
		body := fmt.Sprintf(`{"readings": [%s, %s, %s, %s, %s, %s, %s, %s]}`, one(now, 0.001, 9), one(now+3000, 0.019, 9),
			one(now-3000, 0.001, 9), one(now-99_000, 0.001, 9), one(now+99_000, 0.001, 9), one(now, 5, 9), one(now, 0.001, 999), one(-1, 0.001, 9))
		var reply []byte
		for _, text := range []string{body[:len(body)-9], body} {
			_, reply = request(t, http.DefaultClient, "POST", nodesOf(r, view.Station)[3].HTTP+"/v1/readings", r.Token, text)
			shown = append(shown, reply...)
		}
		if !bytes.HasPrefix(reply, []byte(`{"saved":`)) || bytes.HasPrefix(reply, []byte(`{"saved":0`)) {
			return false
		}
		var found []string
		for _, n := range nodesOf(r, view.Station) {
			found = append(found, filesWith(n.DataDir, needles...)...)
		}
		// After its resend horizon the reading may have left the logs, so a search that ends later proves nothing.
		if len(found) < 2 && time.Since(time.UnixMilli(now)) < privacyHorizonS*time.Second {
			t.Fatalf("the search is blind: a saved reading is on two disks, but was found in %v", found)
		}
		return len(found) >= 2
	})
	saved := time.Now()
	harness.Await(t, "the vehicle has left the disk", func() bool {
		time.Sleep(time.Second)
		return len(filesWith(r.Dir, needles...)) == 0
	})
	t.Logf("gone %.0f s after it was saved", time.Since(saved).Seconds())

	urls := []string{r.API[0] + "/v1/export", r.API[0] + "/v1/metrics", r.API[0] + "/v1/status", r.API[0] + "/v1/plan", r.API[0] + "/v1/cells"}
	for _, n := range r.Nodes {
		urls = append(urls, n.HTTP+"/metrics")
	}
	for _, url := range urls {
		harness.Await(t, url+" answers", func() bool {
			status, text := request(t, http.DefaultClient, "GET", url, r.Token, "")
			shown = append(shown, text...)
			return status == http.StatusOK
		})
	}
	if holdsAny(shown, needles) {
		t.Error("a reply names the vehicle")
	}
}
