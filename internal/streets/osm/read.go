// Package osm makes a city's streets from an OpenStreetMap extract.
package osm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"github.com/paulmach/osm"
	"github.com/paulmach/osm/osmpbf"
	"github.com/paulmach/osm/osmxml"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// Credit is what OpenStreetMap's licence asks of whatever is made from its data.
const Credit = "© OpenStreetMap contributors, ODbL"

// Read returns the public roads of an extract, in PBF or XML form. With a box, it leaves out what is outside.
//
// It reads the file twice, for the roads and then for their points, so that the points of buildings take no memory.
func Read(ctx context.Context, file io.ReadSeeker, box *grid.Box) (api.Streets, error) {
	type way struct {
		road  road
		nodes []osm.NodeID
	}
	var ways []way
	wanted := map[osm.NodeID]bool{}
	err := scan(ctx, file, func(w *osm.Way) {
		if r, ok := roadOf(w.Tags); ok {
			ways = append(ways, way{r, w.Nodes.NodeIDs()})
			for _, n := range w.Nodes {
				wanted[n.ID] = true
			}
		}
	})
	if err != nil {
		return api.Streets{}, err
	}
	points := map[osm.NodeID]streets.Point{}
	err = scan(ctx, file, func(n *osm.Node) {
		if p, ok := grid.PointAt(n.Lon, n.Lat); ok && wanted[n.ID] && (box == nil || box.Contains(p)) {
			lon, lat := p.Degrees()
			points[n.ID] = streets.Point{lon, lat}
		}
	})
	if err != nil {
		return api.Streets{}, err
	}

	// A way that leaves the box and comes back is two pieces.
	var pieces []edge
	for _, w := range ways {
		var line streets.Line
		for i, id := range w.nodes {
			p, known := points[id]
			if known && (len(line) == 0 || line.End() != p) {
				line = append(line, p)
			}
			if !known || i == len(w.nodes)-1 {
				if len(line) > 1 {
					pieces = append(pieces, edge{w.road, line})
				}
				line = nil
			}
		}
	}
	switch found := stretches(pieces); {
	case len(found) > 0:
		return api.Streets{Type: "FeatureCollection", Credit: Credit, Total: len(found), Features: found}, nil
	case box != nil && len(ways) > 0:
		return api.Streets{}, fmt.Errorf("none of its roads is in the box %v (west, south, east, north)", box.Degrees())
	}
	return api.Streets{}, errors.New("it has no roads; it should be an OpenStreetMap extract with the ways that are tagged highway, and their nodes")
}

// scan passes each node or each way of the file to visit.
func scan[T *osm.Node | *osm.Way](ctx context.Context, file io.ReadSeeker, visit func(T)) error {
	start := make([]byte, 64)
	_, err := file.Seek(0, io.SeekStart)
	if err == nil {
		_, err = io.ReadAtLeast(file, start, 1)
	}
	if err == io.EOF {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var scanner osm.Scanner
	switch {
	case bytes.Contains(start, []byte("OSMHeader")):
		pbf := osmpbf.New(ctx, file, min(runtime.GOMAXPROCS(0), 8))
		_, nodes := any(visit).(func(*osm.Node))
		pbf.SkipNodes, pbf.SkipWays, pbf.SkipRelations = !nodes, nodes, true
		scanner = pbf
	case bytes.Contains(start, []byte("<?xml")), bytes.Contains(start, []byte("<osm")):
		scanner = osmxml.New(ctx, file)
	default:
		return errors.New("it is not an OpenStreetMap extract: want a .osm.pbf or .osm file, not compressed any further")
	}
	defer scanner.Close()
	for scanner.Scan() {
		if object, ok := scanner.Object().(T); ok {
			visit(object)
		}
	}
	if err := scanner.Err(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("the file is damaged or cut short, so download it again (%.100q)", err.Error())
	}
	return ctx.Err()
}
