package roads

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// Options are what a network needs to know besides its streets.
type Options struct {
	AccuracyM float64 // the standard deviation of the readings' positions, on each axis
	LeftHand  bool    // traffic keeps left
	Credit    string  // whom a map of the streets must credit
}

// A Network matches readings to the segments of one version of a map. It is immutable, safe for concurrent use, and shares no memory with
// the streets that it was made from.
type Network struct {
	rule
	index
	names
	pieces  []piece
	version string
}

// New makes a network. The order of the streets does not matter. Its errors name a street by its place in the list, as features[i].
func New(features []api.Street, o Options) (*Network, error) { return newNetwork(nil, features, o) }

func newNetwork(meter Meter, features []api.Street, o Options) (*Network, error) {
	size, err := measure(features, o)
	if err == nil {
		err = meter.Take(size.pieces * int(unsafe.Sizeof(piece{})+unsafe.Sizeof(block{})))
	}
	if err != nil {
		return nil, err
	}
	byID := sortedByID(features)
	n := &Network{rule: newRule(o.accuracyCM()), index: index{columnBits: columnBitsFor(size.widestScale)}, names: newNames(byID)}
	blocks, err := n.addPieces(byID, size.pieces, o.LeftHand)
	if err == nil {
		err = n.fill(meter, n.pieces, blocks, &n.rule)
	}
	if err != nil {
		return nil, err
	}
	n.version = digest(byID, o)
	return n, nil
}

// VersionOf returns the version that New would give. It makes only the checks that need no index.
func VersionOf(features []api.Street, o Options) (string, error) {
	if _, err := measure(features, o); err != nil {
		return "", err
	}
	return digest(sortedByID(features), o), nil
}

// sortedByID returns the streets in order of id, which is the order in which segments are numbered. It sorts copies of the ids that lie
// together in memory, since most of the time would otherwise go to cache misses.
func sortedByID(features []api.Street) []*api.Street {
	type entry struct{ start, end, place int32 }
	var text []byte
	entries := make([]entry, len(features))
	for i := range features {
		start := len(text)
		text = append(text, features[i].ID...)
		entries[i] = entry{int32(start), int32(len(text)), int32(i)}
	}
	slices.SortFunc(entries, func(a, b entry) int { return bytes.Compare(text[a.start:a.end], text[b.start:b.end]) })
	byID := make([]*api.Street, len(features))
	for i, e := range entries {
		byID[i] = &features[e.place]
	}
	return byID
}

// Version is a digest of the streets, the options and the rule. So it names the map's file, and decides every match and every segment's id and name.
func (n *Network) Version() string { return n.version }

// Bytes is about the memory that the network takes.
func (n *Network) Bytes() int {
	return len(n.pieces)*int(unsafe.Sizeof(piece{})) + 4*(len(n.near)+len(n.starts)) + 32*len(n.tiles) + len(n.text) + 9*n.Segments()
}

// ReachM is a distance from a segment beyond which no reading matches it.
func (n *Network) ReachM() float64 {
	return float64(n.radius()) * grid.MetresPerDegree / grid.UnitsPerDegree
}

// addPieces cuts the streets into n.pieces, ordered so that neighbouring streets lie close together in memory. It returns, for each piece,
// the block of squares around it.
func (n *Network) addPieces(byID []*api.Street, count int, leftHand bool) ([]block, error) {
	type placed struct {
		tile   tileKey
		square uint32
		street int32
	}
	order := make([]placed, len(byID))
	for i, s := range byID {
		start := pointOf(s.Geometry.Coordinates[0])
		order[i] = placed{n.tileKeyOf(start), inTile(n.squareOf(start)), int32(i)}
	}
	slices.SortFunc(order, func(a, b placed) int { return cmp.Or(cmp.Compare(a.tile, b.tile), cmp.Compare(a.square, b.square)) })

	n.pieces = make([]piece, 0, count)
	blocks, squares, radius := make([]block, 0, count), 0, n.radius()
	for _, at := range order {
		s := byID[at.street]
		kind := kinds[slices.Index(streets.Kinds, s.Properties.Kind)]
		p, limit := piece{kindCost: kind.cost, segments: 2 * int32(n.firsts[at.street])}, reading.Speed(0)
		limits, ways := limitsOf(s)
		for _, posted := range limits[:ways] {
			limit = max(limit, cmp.Or(posted, kind.usualLimit))
		}
		p.fast, p.segments = int16(11*int(limit)/10+200), p.segments+int32(ways-1)
		for from, to := range cut(s.Geometry.Coordinates) {
			p.place(from, to, leftHand)
			b := n.around(from, to, radius)
			n.pieces, blocks, squares = append(n.pieces, p), append(blocks, b), squares+b.squares()
		}
		if squares > maxSquares {
			return nil, errTooLong
		}
	}
	return blocks, nil
}

// limitsOf returns the posted limit of each of a street's segments, or 0, and how many segments it has.
func limitsOf(s *api.Street) (limits [2]reading.Speed, ways int) {
	limits[0], _ = reading.SpeedOf(s.Properties.LimitMPS)
	limits[1], _ = reading.SpeedOf(s.Properties.LimitBackMPS)
	if s.Properties.OneWay {
		return limits, 1
	}
	return limits, 2
}

// digest returns the version: a hash of the rule's name, the options and the streets. It hashes numbers as the rule rounds them, so a
// difference that rounding removes makes no new version. Each text and list follows its length, so two different maps never give the same
// bytes.
func digest(byID []*api.Street, o Options) string {
	var b []byte
	number := func(v int) { b = binary.LittleEndian.AppendUint32(b, uint32(v)) }
	text := func(s string) { number(len(s)); b = append(b, s...) }
	hash, side := sha256.New(), "right"
	if o.LeftHand {
		side = "left"
	}
	text(ruleName)
	text(side)
	text(o.Credit)
	number(int(o.accuracyCM()))
	for _, s := range byID {
		text(s.ID)
		for _, word := range [...]string{s.Properties.Kind, s.Properties.Name, s.Properties.From, s.Properties.To} {
			text(word)
		}
		number(int(speedOf(s.Properties.LimitTruckMPS)))
		number(int(speedOf(s.Properties.LimitBusMPS)))
		number(len(s.Properties.OSMWayIDs))
		for _, way := range s.Properties.OSMWayIDs {
			b = binary.LittleEndian.AppendUint64(b, uint64(way))
		}
		limits, ways := limitsOf(s)
		number(ways)
		for _, limit := range limits[:ways] {
			number(int(limit))
		}
		number(len(s.Geometry.Coordinates))
		for _, vertex := range s.Geometry.Coordinates {
			p := pointOf(vertex)
			number(int(p.X))
			number(int(p.Y))
		}
		if p := &s.Properties; p.Ramp || p.Closed != "" { // Other streets hash as in earlier releases. No id has a length below 0.
			number(map[bool]int{false: -1, true: -2}[p.Ramp])
			text(p.Closed)
		}
		hash.Write(b)
		b = b[:0]
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}
