package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

// A desk runs commands against one small cluster.
type desk struct {
	*harness.Launcher
	t *testing.T
}

func newDesk(t *testing.T, archiveDays int) desk {
	file := harness.SmallCity()
	file.ArchiveDays = archiveDays
	d := desk{&harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, file), Flags: "--coordinators 1 --mergers 1 --gateways 1"}, t}
	d.Up(t)
	return d
}

func (d desk) run(command string) string {
	d.t.Helper()
	return string(harness.Launch(d.t, command+" --dir "+d.Dir).MustSucceed(d.t))
}

func (d desk) refuses(command, why string) {
	d.t.Helper()
	mustRefuse(d.t, command+" --dir "+d.Dir, why)
}

// team returns the flag for a new token that may not administer.
func (d desk) team(flags string) string {
	return " --token " + strings.TrimSpace(d.run("token create team --rights read,manage "+flags))
}

func (d desk) write(text string) string {
	path := filepath.Join(d.t.TempDir(), "file.json")
	check(d.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// files writes the query q, and a rule r on its only quantile.
func (d desk) files(quantile float64, fields string) string {
	return d.write(fmt.Sprintf(`{"queries": {"q": {"area": {"type": "Polygon", "coordinates": [[[-179,-80], [179,-80], [179,80], [-179,80], [-179,-80]]]},
		"window_s": 5, "refresh_s": 1, "quantiles": [%v], %s}}, "rules": {"r": {"query": "q", "quantile": %[1]v, "below_mps": 3}}}`, quantile, fields))
}

func (d desk) query(id string) api.Registered {
	d.t.Helper()
	q, err := d.Connect(d.t).Query(d.t.Context(), id)
	check(d.t, err)
	return q
}

// has checks that q still has a history, and that it and r are on one quantile.
func (d desk) has(firstGeneration uint64, quantile float64) {
	d.t.Helper()
	q := d.query("q")
	r, err := d.Connect(d.t).Alert(d.t.Context(), "r")
	check(d.t, err)
	if q.FirstGeneration != firstGeneration || len(q.Quantiles) != 1 || q.Quantiles[0] != quantile || r.Quantile != quantile {
		d.t.Fatalf("want history %d and quantile %v, got %d and %v, with the rule on %v", firstGeneration, quantile, q.FirstGeneration, q.Quantiles, r.Quantile)
	}
}

func TestAQueryWhoseReplacementIsRefusedStaysWithItsRule(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	apply := "apply --yes" + d.team("--limit query_cost=3") + " -f "
	d.run(apply + d.files(0.5, `"epsilon": 0.01`))
	first := d.query("q").FirstGeneration
	for _, quantile := range []float64{0.5, 0.85} {
		d.refuses(apply+d.files(quantile, `"epsilon": 0`), "query_cost")
		d.has(first, 0.5)
	}
	d.run(apply + d.files(0.85, `"epsilon": 0.02`))
	d.has(d.query("q").Generation, 0.85)
}

func TestARuleStaysIfItsQueryMayNotMoveWithIt(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	d.run("apply -f " + d.files(0.5, `"epsilon": 0`))
	first := d.query("q").FirstGeneration
	d.run("alert add by-hand -q q -p 50 --below 9")
	d.refuses("apply -f "+d.files(0.85, `"epsilon": 0`), "by-hand")
	d.has(first, 0.5)
}

func TestARestoreMovesAQueryAndItsRuleBackAndKeepsTheHistory(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	d.run("apply -f " + d.files(0.85, `"epsilon": 0`))
	first, backup := d.query("q").FirstGeneration, d.write(d.run("backup -"))
	d.run("apply -f " + d.files(0.95, `"epsilon": 0`))
	d.run("restore --replace " + backup)
	d.has(first, 0.85)
}

func TestARestoreGoesOnPastWhatIsRefused(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	team := d.team("")
	d.run("query add theirs")
	d.run("query add edited --min-count 7" + team)
	d.run("apply -f " + d.files(0.5, `"epsilon": 0`) + team)
	backup := d.write(strings.Replace(d.run("backup -"), "min_count", "min_cuont", 1))
	d.run("query change theirs --name renamed")
	d.run("alert rm r")
	d.refuses("restore "+backup+team, `"theirs" was made with another token`)
	d.has(d.query("q").FirstGeneration, 0.5)
	d.refuses("restore --replace "+backup, "min_cuont")
	if d.query("edited").MinCount != 7 {
		t.Error("a misspelt field was taken for one that is left out")
	}
}

func TestARuleWhoseQueryIsGoneIsAppliedAndRestoredAnywhere(t *testing.T) {
	t.Parallel()
	d, dump := newDesk(t, 0), t.TempDir()
	d.run("apply -f " + d.files(0.5, `"epsilon": 0`))
	d.run("query rm q")
	d.run("dump " + dump)
	for _, command := range []string{"apply -f " + dump, "restore " + d.write(d.run("backup -"))} {
		d.run(command)
		d.run("alert rm r")
		d.run(command)
		d.run("alert show r")
	}
	d.refuses("apply -f "+d.write(`{"rules": {"new": {"query": "misspelt", "mean": true, "below_mps": 3}}}`), `there is no query "misspelt"`)
}

func TestWhatTheArchivesSettingsMakeOfAQueryIsNoDifference(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 2)
	team, apply := d.team(""), "apply --yes -f "+d.files(0.5, `"epsilon": 0.01`)
	d.run(apply + team)
	first := d.query("q")
	if _, err := d.Connect(t).PutQuery(t.Context(), "q", first.Query); err != nil || first.MinCount != 30 {
		t.Fatalf("it has min_count %d, and registering it as it is shown gives %v", first.MinCount, err)
	}

	check(t, d.Process.Signal(os.Interrupt))
	<-d.Ended
	file := harness.SmallCity()
	file.ArchiveDays, file.ArchiveMinCount = 2, 20
	d.CityFile = harness.WriteCity(t, file)
	d.Up(t)
	d.run(apply + team)
	d.run(apply)
	d.run("query change q --name renamed")
	d.has(first.FirstGeneration, 0.5)
	if d.query("q").MinCount != 30 {
		t.Error("its min_count has changed")
	}

	for _, asked := range []uint64{20, 5} { // the floor is not for administrators
		d.run("apply --yes -f " + d.files(0.5, fmt.Sprintf(`"epsilon": 0.01, "min_count": %d`, asked)))
		if d.query("q").MinCount != asked {
			t.Errorf("the files have min_count %d, and the cluster %d", asked, d.query("q").MinCount)
		}
	}
}

func TestABackfillBeginsInTheGivenZoneAndIsRestoredWithoutAnArchive(t *testing.T) {
	t.Parallel()
	from, to := newDesk(t, 7), newDesk(t, 0)
	day := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -2)
	from.run("query add q --backfill " + day.Format(time.DateOnly))
	restore := "restore " + from.write(from.run("backup -"))
	to.run(restore)
	if first := to.query("q").Generation; to.run(restore+" --replace") == "" || to.query("q").Generation != first {
		t.Error("restoring again has ended its history")
	}
	from.run("query add tokyo --tz Asia/Tokyo --backfill " + day.Format(time.DateOnly))
	if got := from.query("tokyo").BackfillFromMS; got != day.Add(-9*time.Hour).UnixMilli() {
		t.Errorf("it begins at %v", time.UnixMilli(got).UTC())
	}
}

func TestAFilesOnlyLineKeepsItsOwnProperties(t *testing.T) {
	const line = `{"type": "Feature", "properties": {"WIDTH_M": 8, "mixed_with": "Tunnel"}, "geometry": {"type": "LineString", "coordinates": [[0,0], [1,1]]}}`
	for _, text := range []string{line, `{"type": "FeatureCollection", "features": [` + line + `]}`} {
		given := questionFlags{Area: desk{t: t}.write(text), Width: 40}
		if q, _, err := given.query(t.Context(), nil); err != nil || q.WidthM != 8 || q.MixedWith != "Tunnel" {
			t.Errorf("%s gives the width %v and mixed_with %q: %v", text, q.WidthM, q.MixedWith, err)
		}
	}
}

func TestABackupOfAnotherClusterIsSetAsideAndRestoredWithThisOnesGrace(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	graces, err := d.Connect(t).Graces(t.Context())
	check(t, err)
	wanted := graces[0].GraceMS + 4700
	queries, err := os.ReadFile(d.files(0.5, fmt.Sprintf(`"epsilon": 0, "grace_ms": %d`, wanted)))
	check(t, err)
	path := d.write(fmt.Sprintf(`{"gridline_backup": 1, "cluster": "lost", "taken": "2027-01-01T07:00:00Z", "later_graces_ms": [%d], %s`, wanted, queries[1:]))
	d.run("backup " + path)
	d.run("backup " + path)
	kept, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*.json"))
	if len(kept) != 2 || filepath.Base(kept[0]) != "file.20270101T070000Z.json" {
		t.Fatalf("the backups are %v", kept)
	}
	for range 2 {
		d.run("restore --no-history " + kept[0])
		if d.query("q").GraceMS != wanted+300 {
			t.Errorf("a grace of %d ms became %d", wanted, d.query("q").GraceMS)
		}
	}
	dumped := t.TempDir()
	d.run("dump " + dumped)
	if !strings.Contains(readText(t, filepath.Join(dumped, "queries.json")), `"late_s": 5}`) {
		t.Error("the dump does not say which late_s its query needs")
	}
	patient := graces[0].GraceMS + 60_000
	queries, err = os.ReadFile(d.files(0.5, fmt.Sprintf(`"epsilon": 0, "grace_ms": %d`, patient)))
	check(t, err)
	d.run("apply --yes -f " + d.write(`{"late_s": 60, `+string(queries[1:])))
	if d.query("q").GraceMS != patient {
		t.Error("apply has not raised late_s for its query")
	}
}

func TestRulesChangePlacesWhileTheirQueriesChangePercentile(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	for quantile, queries := range [][2]string{{"a", "b"}, {"b", "a"}} {
		q := api.Query{Area: api.Box(-179, -80, 179, 80), Quantiles: []float64{float64(quantile)}, WindowS: 5, RefreshS: 1}
		on := func(id string) api.Rule { return api.Rule{Query: id, Quantile: q.Quantiles[0], BelowMPS: new(3.0)} }
		text, err := json.Marshal(map[string]any{"queries": map[string]api.Query{"a": q, "b": q}, "rules": map[string]api.Rule{"r": on(queries[0]), "s": on(queries[1])}})
		check(t, err)
		d.run("apply -f " + d.write(string(text)))
	}
}

func TestARuleIsRestoredThoughANewOnesSelectorWouldNeedQuotes(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	restore := "restore " + d.write(`{"gridline_backup": 1, "rules": {"r": {"selector": "zone!=old town", "mean": true, "below_mps": 3}}}`)
	d.run(restore)
	d.run(restore)
	if r, err := d.Connect(t).Alert(t.Context(), "r"); err != nil || r.Selector != `zone!="old town"` {
		t.Errorf("its selector is %s: %v", r.Selector, err)
	}
}

func TestARuleGetsASelectorWhileItsQueryChangesPercentile(t *testing.T) {
	t.Parallel()
	d := newDesk(t, 0)
	for _, r := range []api.Rule{{Query: "q", Quantile: 0.5}, {Selector: "team=roads", Quantile: 0.85}} {
		r.BelowMPS = new(3.0)
		q := api.Query{Area: api.Box(-179, -80, 179, 80), Quantiles: []float64{r.Quantile}, WindowS: 5, RefreshS: 1, Labels: map[string]string{"team": "roads"}}
		text, err := json.Marshal(map[string]any{"queries": map[string]api.Query{"q": q}, "rules": map[string]api.Rule{"r": r}})
		check(t, err)
		d.run("apply -f " + d.write(string(text)))
	}
}
