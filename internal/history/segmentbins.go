package history

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/tally"
)

// VersionSpan is consecutive bins that have one version of a network, by their starts.
type VersionSpan struct {
	Version        string
	Oldest, Newest reading.Second
}

// VersionsIn divides the bins whose readings can arrive in one by their versions.
func VersionsIn(c *city.City, n view.Network, q *view.Query, arrival reading.Second) (spans []VersionSpan) {
	length := reading.Second(c.HistoryBinS)
	for start := c.Schedule.OldestBinTaken(arrival, length); start <= arrival; start += length {
		if version := n.At(q, start).Version; len(spans) == 0 || spans[len(spans)-1].Version != version {
			spans = append(spans, VersionSpan{Version: version, Oldest: start})
		}
		spans[len(spans)-1].Newest = start
	}
	return spans
}

// SpansBefore leaves out of some spans the bins from end on, which a deleted query does not have.
func SpansBefore(spans []VersionSpan, end, length reading.Second) (before []VersionSpan) {
	for _, s := range spans {
		if s.Oldest < end {
			s.Newest = min(s.Newest, end-length)
			before = append(before, s)
		}
	}
	return before
}

// A CountedSpan is the readings that arrived during one bin, for the bins within one VersionSpan.
type CountedSpan struct {
	VersionSpan
	Region *tally.Region
	Lots   []*tally.Lot // each lot belongs to the bin in which its step begins; lots of other spans are skipped
	// Missing says in which cells something is missing of the bin of arrival, and what holds everywhere in that bin itself.
	Missing func() *tally.Conditions
}

// A SegmentBinner makes the file of one bin of arrival. Its pieces may be made in parallel.
type SegmentBinner struct {
	Sources []keyed.Source // all that it sums

	query   *view.Query
	header  segmentHeader
	batches []binnedBatch
	chunks  [][]byte
	hasAny  atomic.Bool
}

type binnedBatch struct {
	region  *tally.Region
	missing func() *tally.Conditions
	parts   []binnedPart
}

type binnedPart struct {
	start      reading.Second
	sources    []keyed.Source
	conditions func() *tally.Conditions
}

// NewSegmentBinner takes the spans of VersionsIn. An imported bin has a time of import, and gets no additions.
func NewSegmentBinner(c *city.City, q *view.Query, arrival reading.Second, importedMS int64, spans []CountedSpan) *SegmentBinner {
	length := reading.Second(c.HistoryBinS)
	b := &SegmentBinner{query: q, header: segmentHeader{Query: q.ID, Seconds: length, Weight: q.Weight}}
	for _, s := range spans {
		growing := s.Oldest
		for growing <= s.Newest && (importedMS != 0 || c.Schedule.NextArrivalBin(growing, arrival, length) == 0) {
			growing += length
		}
		b.header.Batches = append(b.header.Batches, segmentBatch{
			Arrival: arrival, Oldest: s.Oldest, Newest: s.Newest, Growing: growing, Version: s.Version, Segments: s.Region.Segments, ImportedMS: importedMS,
		})
		batch, byBin := binnedBatch{region: s.Region, missing: sync.OnceValue(s.Missing)}, map[reading.Second][]*tally.Lot{arrival: nil}
		for _, l := range s.Lots {
			byBin[l.Step/length*length] = append(byBin[l.Step/length*length], l)
		}
		for _, start := range slices.Sorted(maps.Keys(byBin)) {
			if start < s.Oldest || start > s.Newest {
				continue
			}
			part := binnedPart{start, tally.SourcesOf(byBin[start]), sync.OnceValue(func() *tally.Conditions {
				conditions := new(tally.Conditions)
				if start == arrival {
					conditions.Everywhere.Facts = batch.missing().Everywhere.Facts
				}
				conditions.AddLots(c, byBin[start])
				return conditions
			})}
			batch.parts, b.Sources = append(batch.parts, part), append(b.Sources, part.sources...)
		}
		b.batches = append(b.batches, batch)
		b.chunks = append(b.chunks, make([][]byte, max(0, (s.Region.Segments+chunkSegments-1)/chunkSegments-len(b.chunks)))...)
	}
	return b
}

const chunksOfPiece = table.PieceSegments / chunkSegments

// Pieces returns the number of pieces.
func (b *SegmentBinner) Pieces() int { return table.Pieces(len(b.chunks) * chunkSegments) }

// Make makes one piece.
func (b *SegmentBinner) Make(summer *keyed.Summer, piece int) {
	for i, batch := range b.batches {
		first := piece * table.PieceSegments
		if first >= batch.region.Segments {
			continue
		}
		span := min(table.PieceSegments, batch.region.Segments-first)
		sections := make([]section, (span+chunkSegments-1)/chunkSegments)
		covers, missing := batch.region.Covers(piece), batch.missing()
		hasAny := false
		for offset := range span {
			segment := roads.Segment(first + offset)
			if !covers.Has(offset) || len(batch.region.FactsOf(missing, segment).Stations) > 0 {
				sections[offset/chunkSegments].absent |= 1 << (offset % chunkSegments)
			} else if !hasAny && batch.region.IsInCity(segment) {
				hasAny = true
				b.hasAny.Store(true)
			}
		}
		for _, part := range batch.parts {
			b.addPart(summer, &batch, &part, piece, sections)
		}
		for n, s := range sections {
			s.batch = i
			b.chunks[piece*chunksOfPiece+n] = s.appendTo(b.chunks[piece*chunksOfPiece+n])
		}
	}
}

func (b *SegmentBinner) addPart(summer *keyed.Summer, batch *binnedBatch, part *binnedPart, piece int, sections []section) {
	var records [chunksOfPiece]keyed.Records
	rounding := keyed.Rounding{Weight: b.query.Weight, Epsilon: b.query.Epsilon, Bare: true}
	summer.Each(part.sources, piece, b.query.Weight, func(offset int, sum *keyed.Sum) {
		if chunk := offset / chunkSegments; sections[chunk].absent&(1<<(offset%chunkSegments)) == 0 {
			records[chunk].Add(offset%chunkSegments, sum, rounding)
		}
	})
	conditions := part.conditions()
	for n := range sections {
		s, first := &sections[n], piece*table.PieceSegments+n*chunkSegments
		var encodedFacts []byte
		if !conditions.Normal() {
			var facts [chunkSegments]observation.Facts
			for i := range min(chunkSegments, batch.region.Segments-first) {
				if s.absent&(1<<i) == 0 {
					facts[i] = batch.region.FactsOf(conditions, roads.Segment(first+i)).Facts
					facts[i].Unobserved /= float64(b.header.Seconds)
				}
			}
			encodedFacts = appendFacts(nil, facts[:])
		}
		if len(records[n].Bytes)+len(encodedFacts) > 0 {
			s.parts = binary.AppendUvarint(s.parts, uint64((b.header.Batches[0].Arrival-part.start)/b.header.Seconds))
			s.parts = appendBytes(appendBytes(s.parts, records[n].Bytes), encodedFacts)
		}
	}
}

// MakeAll makes all pieces, on the caller's goroutine.
func (b *SegmentBinner) MakeAll() {
	summer := keyed.NewSummer()
	defer summer.Release()
	for piece := range b.Pieces() {
		b.Make(summer, piece)
	}
}

// LacksAll reports whether no segment in the city is complete, once all pieces are made.
func (b *SegmentBinner) LacksAll() bool { return !b.hasAny.Load() }

// File returns the file, once all pieces are made. The binner then lets go of its readings, and can make no other.
func (b *SegmentBinner) File(source table.Source, extent Extent) (*SegmentFile, error) {
	for i := range b.header.Batches {
		batch, parts := &b.header.Batches[i], b.batches[i].parts
		if batch.Newest == batch.Arrival {
			batch.Observed = b.batches[i].region.Observes(parts[len(parts)-1].conditions(), float64(b.header.Seconds))
		}
		batch.Layout, batch.Territory, batch.Territories, batch.Extent = source.Layout, source.Territory, source.Territories, extent
	}
	chunks := b.chunks
	b.Sources, b.batches, b.chunks = nil, nil, nil
	return newSegmentFile(b.query.HistoryKey(), &b.header, chunks, source, extent)
}
