package program

import "testing"

type settings struct {
	CA   string `env:"GRIDLINE_CA" type:"path"`
	MB   int    `env:"GRIDLINE_HISTORY_MB" default:"800"`
	Unit string `env:"GRIDLINE_UNIT" default:"kmh"`
}

func (*settings) Run() error { return nil }

func TestAnEmptyVariableIsAsIfUnset(t *testing.T) {
	t.Setenv("GRIDLINE_CA", "")
	t.Setenv("GRIDLINE_HISTORY_MB", "")
	t.Setenv("GRIDLINE_UNIT", "mph")
	var got settings
	Run(&got, nil)
	if want := (settings{MB: 800, Unit: "mph"}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
