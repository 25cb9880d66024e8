package main

import (
	"flag"
	"os"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/internal/lab/reference"
)

var update = flag.Bool("update", false, "write docs/reference again")

func TestTheReferencesAreThoseOfTheProgram(t *testing.T) {
	openAPI, err := os.ReadFile("../../docs/openapi.yaml")
	check(t, err)
	routes, err := reference.API(openAPI)
	check(t, err)
	settings, err := reference.Settings("../../internal/model/city/city.go")
	check(t, err)
	parser := kong.Must(&commands{}, parserOptions()...)

	for name, text := range map[string]string{"api.md": routes, "settings.md": settings, "commands.md": reference.Commands(parser.Model)} {
		path := "../../docs/reference/" + name
		if *update {
			check(t, os.WriteFile(path, []byte(text), 0o644))
		}
		if committed, _ := os.ReadFile(path); string(committed) != text {
			t.Errorf("docs/reference/%s is stale: go test ./cmd/gridline -run References -update", name)
		}
	}
}
