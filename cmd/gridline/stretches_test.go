package main

import (
	"testing"

	"github.com/gridline/gridline/internal/streets"
)

func TestAStretchThatBendsRoundACornerOfTheCityIsOutside(t *testing.T) {
	city := [4]float64{0, 0, 1, 1}
	if reachesInto(streets.Line{{0.9, 1.1}, {1.1, 1.1}, {1.1, 0.9}}, city) {
		t.Error("a line that never enters the box reaches into it")
	}
	if !reachesInto(streets.Line{{0.9, 1.1}, {1.1, 1.1}, {1.1, 0.9}, {0.9, 0.9}}, city) {
		t.Error("a line that ends in the box does not reach into it")
	}
}
