// Package cmd_test checks the direction of imports in the whole module.
package cmd_test

import (
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const module = "github.com/gridline/gridline/"

// layers lists the folders from the bottom up, as docs/architecture.md describes them. Outside tests, a package
// may import only from its own folder and from lower layers. So folders of one layer are independent of each other.
var layers = [][]string{
	{"api", "internal/model", "internal/limits"},
	{"internal/model/control", "internal/model/resume", "internal/model/columns"},
	{"client", "internal/quantile", "internal/platform", "internal/streets"},
	{"internal/roads", "internal/station/rounds"},
	{"internal/history", "internal/readfile", "internal/station/observed", "internal/station/saved"},
	{"internal/upgrade"},
	{"internal/history/ask"},
	{"internal/history/compactor"},
	{"internal/station", "internal/merger", "internal/gateway", "internal/coordinator", "web"},
	{"internal/cluster", "internal/load", "internal/importer", "internal/gtfs"},
	{"internal/demo", "internal/backup", "internal/kafka"},
	{"internal/lab", "cmd/internal"},
	{"cmd/gridline", "cmd/gridline-station", "cmd/gridline-lab"},
}

func within(pkg, folder string) bool { return pkg == folder || strings.HasPrefix(pkg, folder+"/") }

// layerOf returns the innermost listed folder that has a package, and that folder's layer, or -1.
func layerOf(pkg string) (layer int, innermost string) {
	layer = -1
	for i, folders := range layers {
		for _, folder := range folders {
			if within(pkg, folder) && len(folder) > len(innermost) {
				layer, innermost = i, folder
			}
		}
	}
	return layer, innermost
}

func goList(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	return string(output)
}

func TestPackagesImportOnlyFromLowerLayers(t *testing.T) {
	for line := range strings.Lines(goList(t, "-f", `{{if .GoFiles}}{{.ImportPath}} {{join .Imports " "}}{{end}}`, "../...")) {
		paths := strings.Fields(line)
		pkg := strings.TrimPrefix(paths[0], module)
		layer, folder := layerOf(pkg)
		if layer < 0 {
			t.Errorf("%s is in no layer: add it here and in docs/architecture.md", pkg)
			continue
		}
		for _, path := range paths[1:] {
			imported, ours := strings.CutPrefix(path, module)
			if other, _ := layerOf(imported); ours && other >= layer && !within(imported, folder) {
				t.Errorf("%s imports %s, which is not in a lower layer", pkg, imported)
			}
		}
	}
}

// A package's code for old data is in one file, so that it is easy to find, and to delete when a release need no longer be opened.
func TestOnlyOldDataFilesImportTheUpgradePackages(t *testing.T) {
	for line := range strings.Lines(goList(t, "-f", `{{range .GoFiles}}{{$.ImportPath}}/{{.}}{{"\n"}}{{end}}`, "../...")) {
		path := strings.TrimPrefix(strings.TrimSpace(line), module)
		if within(path, "internal/upgrade") || filepath.Base(path) == "olddata.go" {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join("..", path), nil, parser.ImportsOnly)
		if err != nil {
			t.Fatal(err)
		}
		for _, imported := range file.Imports {
			if within(strings.Trim(imported.Path.Value, `"`), module+"internal/upgrade") {
				t.Errorf("%s imports %s: use it in the package's olddata.go", path, imported.Path.Value)
			}
		}
	}
}

func TestTheProductLinksNothingFromTheLab(t *testing.T) {
	for pkg := range strings.FieldsSeq(goList(t, "-deps", module+"cmd/gridline")) {
		if within(pkg, module+"internal/lab") || within(pkg, "github.com/hanwen/go-fuse") {
			t.Errorf("gridline links %s", pkg)
		}
	}
}

func TestTheStationsProgramLinksNoOtherRole(t *testing.T) {
	for pkg := range strings.FieldsSeq(goList(t, "-deps", module+"cmd/gridline-station")) {
		for _, heavy := range []string{module + "internal/coordinator", module + "internal/gateway", module + "internal/merger", module + "web", "google.golang.org/grpc", "github.com/parquet-go", "github.com/minio", "github.com/apache"} {
			if within(pkg, heavy) {
				t.Errorf("gridline-station links %s", pkg)
			}
		}
	}
}
