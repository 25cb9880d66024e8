package main

import (
	"context"
	"log"
	"os"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

// TestMain builds gridline once, for all the clusters that the tests start.
func TestMain(m *testing.M) {
	harness.Main(main)
	var product nodeBinaryFlag
	cleanUp, err := product.findNodeBinary(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	defer cleanUp()
	harness.Gridline = product.NodeBinary
	os.Setenv(nodeBinaryVariable, product.NodeBinary)
	m.Run()
}

var check = harness.Check
