package program

import (
	"io"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

type removal struct {
	Selector string `short:"l" env:"GRIDLINE_SELECTOR"`
	Window   int    `default:"60"`
	Class    []string
	Label    map[string]string `mapsep:","`
	History  *bool             `negatable:""`
	JSON     bool
}

func (*removal) Run() error { return nil }

func TestAValueThatWouldBeDroppedIsRefused(t *testing.T) {
	t.Setenv("GRIDLINE_SELECTOR", "team=buses")
	for line, want := range map[string]bool{
		"-l team=roads --selector=stage=trial": true, "--window 5 --window 6": true, "--history --no-history": true,
		"--label a=1 --label a=2": true, "--label a=1,a=2": true,
		"-l team=roads --window 5": false, "--class bus --class tram": false, "--label a=1 --label b=2": false, "--json --window 5 --json --window=5": false,
	} {
		refused := false
		func() {
			defer func() { refused = recover() == "exit" }()
			Run(&removal{}, strings.Fields(line), kong.Writers(io.Discard, io.Discard), kong.Exit(func(int) { panic("exit") }))
		}()
		if refused != want {
			t.Errorf("%s: refused is %v", line, refused)
		}
	}
}
