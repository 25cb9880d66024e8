package roads

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/oddmaps"
)

// allocated returns the bytes that f allocates, whether or not it keeps them.
func allocated(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func forOddMaps(t *testing.T, check func(*testing.T, []api.Street)) {
	for name, draw := range oddmaps.Shapes {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { check(t, draw(rand.New(rand.NewPCG(seed, 0)), 600)) })
		}
	}
}

func TestIndexingAsksForTheMemoryThatItTakes(t *testing.T) {
	forOddMaps(t, func(t *testing.T, features []api.Street) {
		m, _, err := NewMap(features, Options{AccuracyM: 10})
		if err != nil {
			t.Fatal(err)
		}
		var n *Network
		asked := 0
		took := allocated(func() { n, err = m.Matcher(func(bytes int) error { asked += bytes; return nil }) })
		if err != nil || took > asked*5/4+64<<10 || asked < n.Bytes() || asked > 2*took {
			t.Errorf("it asked for %d bytes, took %d and kept %d: %v", asked, took, n.Bytes(), err)
		}
	})
}

func TestIndexingStopsBeforeItTakesWhatIsRefused(t *testing.T) {
	refusal := errors.New("no room")
	forOddMaps(t, func(t *testing.T, features []api.Street) {
		m, whole, err := NewMap(features, Options{AccuracyM: 10})
		if err != nil {
			t.Fatal(err)
		}
		for _, tenths := range []int{1, 5, 9} {
			limit, asked := whole.Bytes()*tenths/10, 0
			took := allocated(func() {
				_, err = m.Matcher(func(bytes int) error {
					asked += bytes
					if asked > limit {
						return refusal
					}
					return nil
				})
			})
			if err != refusal || took > limit*5/4+m.Bytes()+64<<10 {
				t.Errorf("with a limit of %d bytes it took %d: %v", limit, took, err)
			}
		}
	})
}

func TestARepeatedVertexIsOnePlaceAtItsJunction(t *testing.T) {
	m, _, err := NewMap(oddmaps.Shapes["repeated vertices"](rand.New(rand.NewPCG(1, 0)), 600), Options{AccuracyM: 10})
	if err != nil {
		t.Fatal(err)
	}
	junctions, places := 0, 0
	for range m.JunctionsFrom(Position{}) {
		junctions++
	}
	for range m.At(m.End(0)) {
		places++
	}
	if junctions != 2 || places != 4 {
		t.Errorf("a street has %d junctions, and its end has %d places", junctions, places)
	}
}
