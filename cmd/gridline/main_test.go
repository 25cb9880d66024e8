package main

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestMain(m *testing.M) {
	harness.Main(main)
	m.Run()
}

var check = harness.Check
