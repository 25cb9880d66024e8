package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

func TestMergersThatAreSilentForOverAnHourStillShowOldCopies(t *testing.T) {
	long.Only(t, "the mergers are silent for an hour")
	silent := func(replaceAfter time.Duration, meanwhile func(*cluster)) func(*cluster) {
		return func(c *cluster) {
			c.changeCity(func(f *city.File) { f.RetentionS = 7200 }) // The lost seconds must outlast the silence.
			silentUntil(replaceAfter, meanwhile)(c)
		}
	}
	checkCountsOfEach(t, 1, map[string]func(*cluster){
		"and are given up": silent(10*s, func(c *cluster) { c.Run(61 * time.Minute) }),
		"after many switches": silent(time.Hour, func(c *cluster) {
			c.switchOften()
			c.Run(time.Hour)
		}),
		"after many outages": silent(time.Hour, func(c *cluster) {
			c.standStill(33, 12*s)
			c.Run(time.Hour)
		}),
	})
}
