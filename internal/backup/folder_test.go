package backup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const harbor = `"harbor": {"area":{"type":"LineString","coordinates":[[0,0],[1,1]]},"width_m":30,"quantiles":[0.85],"window_s":60,"refresh_s":1,"epsilon":0.01}`

func readFiles(t *testing.T, files map[string]string) (*Folder, error) {
	root := t.TempDir()
	for name, text := range files {
		path := filepath.Join(root, name)
		os.MkdirAll(filepath.Dir(path), 0o700)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return ReadFolder(root)
}

func TestAFolderIsReadAtAnyDepthWithoutItsHiddenFiles(t *testing.T) {
	f, err := readFiles(t, map[string]string{
		"east/QUAYS.JSON": "\ufeff{\"queries\": {\r\n" + strings.Replace(harbor, ":60", ":60.0", 1) + "}}", "rules.json": `{"rules": {"jam": {"selector": "a=b", "mean": true, "below_mps": 3}}}`,
		".git/x.json": "[", "README.md": "#",
	})
	if err != nil || f.Queries["harbor"].WindowS != 60 || f.Rules["jam"].Selector != "a=b" {
		t.Fatalf("%+v, %v", f, err)
	}
}

func TestAMistakeInAFolderIsNeverTakenForAnAbsence(t *testing.T) {
	good := `{"queries": {` + harbor + `}}`
	with := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	for want, files := range map[string]map[string]string{
		"has no .json file":                   {"a.txt": good},
		`b.json: query "harbor" is also in`:   {"a.json": good, "b.json": good},
		`"/queries/harbor": duplicate`:        {"a.json": with(harbor, harbor+","+harbor)},
		`"/querys" does not fit`:              {"a.json": with("queries", "querys")},
		`query "harbor": widht_m: unexpected`: {"a.json": with("width_m", "widht_m")},
		`query "harbor": window_s: expected`:  {"a.json": with(":60", ":6000")},
		`query "harbor": expected object`:     {"a.json": `{"queries": {"harbor": null}}`},
		"not valid JSON at line 1":            {"a.json": good[:50]},
		"empty":                               {"a.json": good, "b.json": ""},
	} {
		if _, err := readFiles(t, files); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestARuleIsKeptThoughOneOfItsSegmentsHasLeftTheMap(t *testing.T) {
	f, err := readFiles(t, map[string]string{"all.json": `{
		"networks": {"town": {"streets": {"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": "quay", "geometry": {"type": "LineString", "coordinates": [[0, 0], [0, 0.001]]}, "properties": {"kind": "minor"}}]}}},
		"queries": {"roads": {"network": "town", "quantiles": [0.5], "window_s": 60, "refresh_s": 10, "epsilon": 0.01}},
		"rules": {
			"whole": {"query": "roads", "segments": ["quay-northbound"], "quantile": 0.5, "below_mps": 3},
			"cut": {"query": "roads", "segments": ["quay-northbound", "closed-northbound"], "quantile": 0.5, "below_mps": 3}}}`})
	if err != nil {
		t.Fatal(err)
	}
	f.findIdle()
	if idle := f.idleRules(); len(idle) != 1 || idle[0] != "cut" {
		t.Errorf("the rules that are sent as idle are %v", idle)
	}
}
