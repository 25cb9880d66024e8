// Package osm makes a city's streets from an OpenStreetMap extract.
package osm

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// Credit is what OpenStreetMap's licence asks of whatever is made from its data.
const Credit = "© OpenStreetMap contributors, ODbL"

// A node is an OpenStreetMap node: one point of a way.
type node struct {
	id     int64
	at     grid.Point
	placed bool // a way's nodes have their positions only in some files
	barred streets.Vehicles
}

// A way is an OpenStreetMap way, which may be a road.
type way struct {
	id     int64
	nodes  []node
	road   road
	use    use
	isRoad bool // false too if it has been deleted
}

// A visitor is given a file's nodes or its ways, in order. The other function is nil.
type visitor struct {
	node func(node)
	way  func(way)
}

// An Extract is the public roads of a file.
type Extract struct {
	api.Streets
	Broken int // how many ways lack some of their nodes, such as ways that were cut at the extract's edge
}

// Read reads an extract in PBF or XML form. With a box, it leaves out what is outside. Of several versions of a way, the last stands.
//
// It reads the file twice, for the roads and then for their points, so that the points of buildings take no memory.
func Read(ctx context.Context, file io.ReadSeeker, box *grid.Box) (e Extract, _ error) {
	roads := map[int64]way{}
	var order []int64
	err := scan(ctx, file, visitor{way: func(w way) {
		if !w.isRoad {
			delete(roads, w.id)
		} else {
			roads[w.id], order = w, append(order, w.id)
		}
	}})
	if err != nil {
		return e, err
	}
	nodes := map[int64]node{}
	for w := range maps.Values(roads) {
		for _, n := range w.nodes {
			if !nodes[n.id].placed && n.id != 0 {
				nodes[n.id] = n
			}
		}
	}
	err = scan(ctx, file, visitor{node: func(n node) {
		if _, wanted := nodes[n.id]; wanted && n.placed {
			nodes[n.id] = n
		}
	}})
	if err != nil {
		return e, err
	}

	barriers := map[streets.Point]streets.Vehicles{}
	for _, n := range nodes {
		if n.barred != 0 {
			lon, lat := n.at.Degrees()
			barriers[streets.Point{lon, lat}] |= n.barred
		}
	}
	var pieces []edge
	all, missing := 0, 0
	for _, id := range order {
		w := roads[id]
		delete(roads, id)
		for i, n := range w.nodes {
			all++
			if !n.placed {
				w.nodes[i] = nodes[n.id]
				if !w.nodes[i].placed {
					missing++
				}
			}
		}
		if slices.ContainsFunc(w.nodes, func(n node) bool { return !n.placed }) {
			e.Broken++
		}
		pieces = append(pieces, w.pieces(box)...)
	}
	switch found := stretches(pieces, barriers); {
	case 2*missing > all:
		return e, fmt.Errorf("it lacks %d of the %d nodes of its roads; make the extract again with complete ways", missing, all)
	case len(found) > 0:
		e.Streets = api.Streets{Type: "FeatureCollection", Credit: Credit, Total: len(found), Features: found}
		return e, nil
	case box != nil && all > 0:
		return e, fmt.Errorf("none of its roads is in the box %v (west, south, east, north)", box.Degrees())
	}
	return e, errors.New("it has no roads; it should be an OpenStreetMap extract with the ways that are tagged highway, and their nodes")
}

// pieces returns the parts of a way whose nodes are known and in the box. A way that leaves the box and comes back has two.
func (w way) pieces(box *grid.Box) (pieces []edge) {
	var line streets.Line
	for i, n := range w.nodes {
		lon, lat := n.at.Degrees()
		inside := n.placed && (box == nil || box.Contains(n.at))
		if p := (streets.Point{lon, lat}); inside && (len(line) == 0 || line.End() != p) {
			line = append(line, p)
		}
		if !inside || i == len(w.nodes)-1 {
			if len(line) > 1 {
				pieces = append(pieces, edge{w.road, w.use, line, w.id})
			}
			line = nil
		}
	}
	return pieces
}

// An unusable file is whole, but is not what is needed.
type unusable string

func (u unusable) Error() string { return string(u) }

const errNoExtract = unusable("it is not an OpenStreetMap extract: want a .osm.pbf, .osm, .osm.gz or .osm.bz2 file")

func scan(ctx context.Context, file io.ReadSeeker, v visitor) error {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	content := bufio.NewReaderSize(file, 1<<16)
	start, err := content.Peek(64)
	switch {
	case len(start) == 0 && err == io.EOF:
		return errors.New("the file is empty")
	case len(start) == 0:
		return err
	case bytes.Contains(start, []byte("OSMHeader")):
		err = scanPBF(ctx, content, v)
	case bytes.HasPrefix(start, []byte("BZh")):
		err = scanXML(ctx, bzip2.NewReader(content), v)
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		var text io.Reader
		if text, err = gzip.NewReader(content); err == nil {
			err = scanXML(ctx, text, v)
		}
	default:
		err = scanXML(ctx, transform.NewReader(content, unicode.BOMOverride(transform.Nop)), v)
	}
	if _, explained := errors.AsType[unusable](err); err == nil || explained || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	return fmt.Errorf("the file is damaged or cut short, so download it again (%.100q)", err.Error())
}
