package client_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/model/city"

	// With these, go test compiles the program's largest parts before the examples build it, and not a second time beside them.
	_ "github.com/gridline/gridline/internal/coordinator/etcd"
	_ "github.com/gridline/gridline/internal/gateway/httpapi"
	_ "github.com/gridline/gridline/internal/kafka"
)

// The examples share one cluster of real processes, which the first of them starts.
var (
	exampleDir   string
	exampleNodes *cluster.Cluster
)

func TestMain(m *testing.M) {
	m.Run()
	if exampleNodes != nil {
		exampleNodes.Stop()
	}
	os.RemoveAll(exampleDir)
}

// exampleCluster returns the URLs of the cluster's gateways, and its root token.
var exampleCluster = sync.OnceValues(func() (gateways []string, token string) {
	if err := startExampleCluster(); err != nil {
		panic(err)
	}
	manifest := exampleNodes.Manifest()
	return manifest.API, manifest.Token
})

func startExampleCluster() (err error) {
	if exampleDir, err = os.MkdirTemp("", "gridline-examples-"); err != nil {
		return err
	}
	binary := filepath.Join(exampleDir, "gridline")
	if output, err := exec.Command("go", "build", "-ldflags=-w", "-o", binary, "../cmd/gridline").CombinedOutput(); err != nil {
		return fmt.Errorf("building gridline: %w\n%s", err, output)
	}
	exampleCity, err := city.New(city.File{
		BBox:     []float64{5.1, 52, 5.2, 52.1},
		Stations: []city.Station{{ID: 0, Lon: 5.12, Lat: 52.02}, {ID: 1, Lon: 5.18, Lat: 52.02}, {ID: 2, Lon: 5.15, Lat: 52.08}},
		GraceMS:  3000, // so that no reading is late on a busy machine
	})
	if err != nil {
		return err
	}
	exampleNodes, err = cluster.Start(context.Background(), cluster.Config{
		City: exampleCity, Dir: filepath.Join(exampleDir, "cluster"), Binary: binary, Coordinators: 1, Gateways: 1,
	})
	return err
}
