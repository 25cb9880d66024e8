package groups

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// with and without leave their arguments as they are, since rows share memory.

func with(a []city.StationID, more ...city.StationID) []city.StationID {
	for _, s := range more {
		if !slices.Contains(a, s) {
			a = append(slices.Clip(a), s)
		}
	}
	return a
}

func without[T any](all []T, unwanted func(T) bool) (rest []T) {
	for _, x := range all {
		if !unwanted(x) {
			rest = append(rest, x)
		}
	}
	return rest
}
