package travel

import (
	"os"
	"strconv"
)

var tunes = map[string]float64{}

func T(name string, v float64) float64 {
	if x, ok := tunes[name]; ok {
		return x
	}
	if x, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		v = x
	}
	tunes[name] = v
	return v
}
