package main

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// A percentile is typed as 85 or 85%. Between 0 and 1 it needs the sign, as 0.85 nearly always means the 85th.
type percentile float64

func (p *percentile) UnmarshalText(text []byte) error {
	number, signed := strings.CutSuffix(string(text), "%")
	value, err := strconv.ParseFloat(number, 64)
	switch {
	case err != nil || !(0 <= value && value <= 100):
		return fmt.Errorf("%q is not a number from 0 to 100", text)
	case 0 < value && value < 1 && !signed:
		return fmt.Errorf("percentiles go from 0 to 100: write %.10g for the quantile %s, or %[2]s%% if you do mean p%[2]s", 100*value, number)
	}
	*p = percentile(value)
	return nil
}

// quantile makes 99.9 into 0.999, which a plain division misses by a bit.
func (p percentile) quantile() float64 { return math.Round(float64(p)*1e10) / 1e12 }

func quantilesOf(percentiles []percentile) (quantiles []float64) {
	for _, p := range percentiles {
		quantiles = append(quantiles, p.quantile())
	}
	return quantiles
}
