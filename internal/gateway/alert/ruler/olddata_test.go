package ruler

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// format-8.json is what 0.9.0 left when its coordinators and then its gateways were killed, and what its webhooks had heard.
// The road "jam" was jammed throughout, and "dead" until its feed stopped. "late" jammed once the coordinators were gone.
// "flap" had 37 jams, while the webhooks of the rules "owed" and "many-owed" were down. The rule "deleted" owed a resolution.
type oldCluster struct {
	Records, Files map[string][]byte
	Heard          []alert.Notification
}

// upgradeWith returns how many records were written. The owner is killed after so many, and so is each mover.
func upgradeWith(t *testing.T, killAfter int) (written int) {
	var old oldCluster
	text, err := os.ReadFile("testdata/format-8.json")
	w, dir := newWorld(t), t.TempDir()
	w.must(errors.Join(err, json.Unmarshal(text, &old)))
	u := &view.Update{Records: view.Changes[string, []byte]{Put: old.Records}, Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{}}}
	for i, id := range []string{"jam", "flap", "late", "dead"} {
		u.Queries.Put[id] = &view.Query{ID: id, Key: uint64(i + 1), FirstEnd: w.Second() + 1, Request: []byte(`{"labels": {"road": "main"}}`), Spec: view.Spec{Quantiles: []float64{0.5}, Window: 1, Refresh: 1}}
	}
	w.commit(u)
	for name, data := range old.Files {
		if within, stored := strings.CutPrefix(name, "history/"); stored {
			w.must(w.files.Write(t.Context(), within, data))
		} else {
			w.must(errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700), os.WriteFile(filepath.Join(dir, name), data, 0o600)))
		}
	}
	w.speed = func(query string) reading.Speed {
		return map[string]reading.Speed{"jam": jam, "late": jam, "flap": free, "dead": unanswered}[query]
	}
	w.Run(2 * s)
	owner := w.startOwner()
	w.afterRecord = func() {
		written++
		if written == killAfter {
			owner.Kill()
			w.After(s, func() { owner = w.startOwner() })
		}
	}
	puts := 0
	for _, gateway := range []string{"gateway-0", "gateway-1"} {
		mover := format8.AlertMover{Dir: filepath.Join(dir, gateway), Store: &w.files, Cluster: "test", Log: slog.Default()}
		mover.Put = func(_ context.Context, key string, value []byte) error {
			w.put(key, value)
			puts++
			if puts == killAfter {
				return errors.New("no reply")
			}
			return nil
		}
		for mover.Move(t.Context()) != nil {
		}
		w.Run(s)
	}
	w.Run(time.Minute)

	// What fires across the upgrade is not resolved before its end, and then under the id and labels that the receiver knows.
	for _, n := range w.heard {
		if n.Status == alert.ResolvedStatus && n.Labels["alertname"] == alert.SpeedAlert && n.Labels["query"] != "flap" && n.Labels["rule"] != "deleted" {
			t.Errorf("%+v is resolved during its jam", n)
		}
	}
	w.drive(free, 10*s)
	firing, jams := map[string]alert.Notification{}, map[string][]string{}
	for _, n := range slices.Concat(old.Heard, w.heard) {
		before, fires := firing[n.ID]
		if fires && !maps.Equal(before.Labels, n.Labels) || n.Status == alert.NoticeStatus {
			t.Errorf("%+v comes after %+v", n, before)
		}
		firing[n.ID] = n
		if n.Status == alert.ResolvedStatus {
			delete(firing, n.ID)
		}
		if rule, what := n.Labels["rule"], n.StartsAt.String()+n.Status; n.Labels["query"] == "flap" && !slices.Contains(jams[rule], what) {
			jams[rule] = append(jams[rule], what)
		}
	}
	for _, rule := range []string{"owed", "many-owed"} {
		if len(jams[rule]) != 2*37 || !slices.IsSorted(jams[rule]) {
			t.Errorf("%s has posted %d: %v", rule, len(jams[rule]), jams[rule])
		}
	}
	files, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	if left := slices.DeleteFunc(w.leftBehind(), func(key string) bool { return !format8.IsAlertRecord(key) && !strings.Contains(key, "_alerts") }); len(firing)+len(left)+len(files) > 0 {
		t.Errorf("killed after %d records, these still fire: %v, and these are left: %v %v", killAfter, firing, left, files)
	}
	return written
}

func TestWhatFormat8StoredOfAlertsOpensWholeHoweverOftenItIsCutShort(t *testing.T) {
	records := upgradeWith(t, 0)
	for killAfter := 1; killAfter < records && !t.Failed(); killAfter += 1 + killAfter/20 {
		upgradeWith(t, killAfter)
	}
}

// moveNote has a gateway hand over its note that an alert fires, and then some episodes that have ended.
func (w *world) moveNote(since int64, ended ...format8.AlertEpisode) {
	rule, dir := w.view.Records[control.RulePrefix+"jam"], w.TempDir()
	state, _ := json.Marshal(alert.State{EndMS: since, Last: alert.Breach, Speed: alert.Episode{SinceMS: since, Firing: true}})
	for i := range ended {
		ended[i].State = state
	}
	notes, _ := json.Marshal(map[string]any{"rule": json.RawMessage(rule), "notes": []format8.AlertEpisode{{Query: "q", Alert: alert.SpeedAlert, SinceMS: since, State: state}}})
	for folder, file := range map[string][]byte{"unsaved-alerts": notes, "owed-alerts": slices.Concat(rule, []byte("\n"), encode(ended))} {
		w.must(errors.Join(os.Mkdir(filepath.Join(dir, folder), 0o700), os.WriteFile(filepath.Join(dir, folder, "file"), file, 0o600)))
	}
	mover := format8.AlertMover{Dir: dir, Store: &w.files, Cluster: "test", Log: slog.Default()}
	mover.Put = func(_ context.Context, key string, value []byte) error {
		w.put(key, value)
		return nil
	}
	w.must(mover.Move(w.Context()))
}

func TestTheNoteOfAGatewayThatReturnsLateTakesNoLaterJamForItsOwn(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		w.startOwner()
		rule.HoldS = 20
		w.addRule("jam", rule)
		w.drive(jam, 30*s)
		w.drive(free, time.Minute)
		old := w.expect("Speed firing", "Speed resolved")[0]
		w.drive(jam, 5*s)
		w.moveNote(old.StartsAt.UnixMilli())
		w.Run(time.Minute)
		if heard := w.expect("Speed firing", "Speed resolved", "Speed firing"); heard[1].ID != old.ID || heard[2].ID == old.ID {
			t.Errorf("got %+v", heard)
		}
	})
}

func TestAlertmanagerHearsOfTheNoteOfALateGatewayIfNoJamOfItsQueryFires(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		w.startOwner()
		rule.WebhookFormat = api.AlertmanagerFormat
		w.addRule("jam", rule)
		w.drive(free, 5*s)
		since := w.Millis() / 1000 * 1000
		w.drive(free, time.Minute)
		w.moveNote(since)
		w.Run(30 * s)
		if heard := w.expect("Speed firing", "Speed resolved"); heard[0].StartsAt.UnixMilli() != since {
			t.Errorf("got %+v", heard)
		}
	})
}

func TestANoteDoesNotOutlastTheEndThatItsGatewayHasKept(t *testing.T) {
	for wait := range 8 { // which changes the records' digests
		w := newWorld(t, "q")
		w.startOwner()
		w.addRule("jam", api.Rule{Query: "q"})
		w.Run(time.Duration(10+wait) * s)
		since := w.Millis() - 5000
		w.moveNote(since, format8.AlertEpisode{Query: "q", Alert: alert.SpeedAlert, SinceMS: since, EndMS: since + 1000})
		w.Run(time.Minute)
		if n := w.expect("Speed firing", "Speed resolved")[1]; n.EndsAt.UnixMilli() != since+1000 {
			t.Errorf("got %+v", n)
		}
	}
}
