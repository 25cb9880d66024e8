package epochs_test

import (
	"regexp"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
)

// On starved cores a station's heartbeats go on, and say nothing new of its logs.
func TestTheStatusOfSlowStationsNamesThemAndCallsNoDiskLost(t *testing.T) {
	wrong := regexp.MustCompile(`lost readings|(of|with|because|Start|from) [,. ]`)
	for name, slowed := range map[string]func(last, now *epoch.Status){
		"they repeat themselves": func(last, now *epoch.Status) { now.Reports = last.Reports },
		"they report nothing":    func(_, now *epoch.Status) { now.Reports = nil },
	} {
		c := newCluster(t, 3, func(f *city.File) { f.AutonomyS = 60 })
		for _, st := range c.stations {
			last := st.pair.Status()
			st.lie = func(now *epoch.Status) { slowed(last, now) }
		}
		said := map[string]bool{}
		for range 400 {
			c.Run(s / 2)
			said[c.status().Groups[0].Repair] = true
		}
		for sentence := range said {
			if wrong.MatchString(sentence) {
				t.Errorf("%s: %s", name, sentence)
			}
		}
		if len(said) < 2 {
			t.Errorf("%s: the status says only %v", name, said)
		}
	}
}
