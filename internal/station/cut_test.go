package station

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTwoStationsOfAnotherMachineAreOneDisk(t *testing.T) {
	synced := syncedThrough{"a": 10, "b": 20, "c": 30}
	for machines, want := range map[[3]string]reading.Second{{"x", "y", "z"}: 20, {"x", "y", "y"}: 10, {"x", "x", "x"}: 20, {"x", "", ""}: 20} {
		s := &Station{name: "a", view: &view.View{Nodes: map[string]view.Node{"a": {Machine: machines[0]}, "b": {Machine: machines[1]}, "c": {Machine: machines[2]}}}}
		if got := s.onTwoDisks(synced); got != want {
			t.Errorf("on %q: got %d, want %d", machines, got, want)
		}
	}
}
