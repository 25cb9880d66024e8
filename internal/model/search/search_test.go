package search

import "testing"

func TestAPrefixBeginsANameWordByWord(t *testing.T) {
	const name = "Bus 12, stop 1: Töölö"
	for typed, want := range map[string]bool{
		"bu": true, "BUS 12": true, "bus 12 stop 1 too": true,
		"": false, "bus 1": false, "bu 12": false, "stop 1": false, "bus 12 stop 1 toolo bay": false,
	} {
		if got := ParsePrefix(typed).Begins(Fold(name)); got != want {
			t.Errorf("%q: got %v", typed, got)
		}
	}
}
