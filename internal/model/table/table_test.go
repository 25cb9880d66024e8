package table

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

var window = Window{Query: 7, End: 1_800_000_000, Version: "v", Segments: 2*PieceSegments + 100}

func anyRow(random *rand.Rand, status answer.Status) (r Row) {
	number := func() uint64 { return random.Uint64() >> (24 + random.IntN(60)) }
	r.Query, r.End, r.Status = window.Query, window.End, status
	if r.Complete() {
		r.Observed, r.Refused, r.SilentStations = answer.Observed(uint32(number()%1e6)), number(), int(number()%9)
		r.Unjudged = reading.Unjudged{Heading: number(), Class: number()}
	}
	switch status {
	case answer.OK:
		r.Count, r.Standing, r.CloseCalls, r.Mean, r.Error = number(), number(), number(), answer.Mean(number()), float64(number()%1e4)/1e6
		for range 2 {
			speed := reading.Speed(number())
			r.Values = append(r.Values, answer.Value{Speed: speed, Low: speed - reading.Speed(number()), High: speed + reading.Speed(number())})
		}
		r.Above, r.Flow.Before = []float64{random.Float64()}, random.IntN(300)
	case answer.Incomplete:
		r.Covered, r.Missing = random.Float64(), []city.StationID{0, city.StationID(1 + random.IntN(3))}
	case answer.Skipped:
		r.Shortage = answer.ShortOfMemory
	}
	return r
}

// partsOf lists the rows that differ from an empty one. A nil row is another territory's.
func partsOf(source Source, rows []*Row) (parts []*Part) {
	empty := Row{Answer: answer.Answer{Query: window.Query, End: window.End, Status: answer.Empty, Observed: 1}}
	var p Piece
	for index := range Pieces(window.Segments) {
		p.Reset(Header{Window: window, Index: index, Epsilon: 0.01}, NoSegments(), 2, 1)
		for offset, r := range rows[p.First():][:p.Span()] {
			if r != nil {
				p.Covers.Add(offset)
			}
			if r != nil && !r.equal(&empty) {
				p.Append(offset, r)
			}
		}
		p.Finish(&empty)
		parts = append(parts, &Part{Source: source, Packed: p.Pack()})
	}
	return parts
}

func TestATableKeepsTheCompleteRowOfEachSegmentWhateverTheOrderOfItsParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	want := make([]Row, window.Segments)
	var mergers [4][]*Row // two for each of two territories
	for i := range mergers {
		mergers[i] = make([]*Row, len(want))
	}
	for s := range want {
		want[s] = anyRow(random, answer.Status(random.IntN(int(answer.Incomplete))))
		if s%3 > 0 {
			want[s] = Row{Answer: answer.Answer{Query: window.Query, End: window.End, Status: answer.Empty, Observed: 1}}
		}
		complete, lacking := random.IntN(4), anyRow(random, answer.Incomplete+answer.Status(random.IntN(2)))
		mergers[complete][s], mergers[complete^1][s] = &want[s], &lacking
	}
	var parts []*Part
	for i, rows := range mergers {
		own := partsOf(Source{Territory: i / 2, Territories: 2}, rows)
		own[0].Unmatched = new(uint64(10 + i/2))
		parts = append(append(parts, own...), own...)
	}
	random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	table := New(window)
	for i, p := range parts {
		if _, known := table.Unmatched(); i < 2 && (table.Whole() || known) {
			t.Fatalf("it is whole after %d parts", i)
		}
		if err := table.Add(p); err != nil {
			t.Fatal(err)
		}
	}
	if unmatched, _ := table.Unmatched(); !table.Complete() || unmatched != 21 {
		t.Fatalf("complete: %v, with %d unmatched", table.Complete(), unmatched)
	}
	var p Piece
	for _, packed := range table.Pieces() {
		if err := packed.Unpack(&p); err != nil {
			t.Fatal(err)
		}
		for offset, i := range p.All {
			var got Row
			p.Row(i, &got)
			if found, _ := p.Find(offset); found != i || !reflect.DeepEqual(got, want[p.First()+offset]) {
				t.Fatalf("segment %d:\n got %+v\nwant %+v", p.First()+offset, got, want[p.First()+offset])
			}
		}
	}
}

func TestAPieceWithoutReadingsTakesUnderAHundredBytes(t *testing.T) {
	var p Piece
	p.Reset(Header{Window: window}, nil, 2, 1)
	p.Finish(&Row{Answer: answer.Answer{Status: answer.Empty, Observed: 1}})
	if packed := p.Pack(); len(packed.Columns) >= 100 || packed.Rows != PieceSegments {
		t.Errorf("%d rows take %d bytes", packed.Rows, len(packed.Columns))
	}
}

func TestARowsErrorIsRoundedUpButNotPastEpsilon(t *testing.T) {
	const epsilon = 0.0123456789
	var p Piece
	p.Reset(Header{Window: window, Epsilon: epsilon}, nil, 0, 0)
	for i, proved := range []float64{0, 1e-12, 0.007, 0.0070000001, epsilon - 3*0x1p-48} { // The last is the most that a sketch states.
		p.Append(i, &Row{Answer: answer.Answer{Error: proved}})
		if stated := p.ErrorAt(i); stated < proved || stated > min(epsilon, proved+1e-6) || proved == 0 && stated != 0 {
			t.Errorf("%v is stated as %v", proved, stated)
		}
		a := answer.Answer{Error: p.ErrorAt(i)}
		for share := 0.001; share < 1; share += 0.001 {
			if low, high := a.Band(share); high-low > 2*epsilon {
				t.Fatalf("with an error of %v, the share %v has the band from %v to %v", proved, share, low, high)
			}
		}
	}
}

func FuzzUnpack(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	rows := make([]*Row, window.Segments)
	for s := range 10 {
		rows[7*s] = new(anyRow(random, answer.Status(s%answer.Statuses)))
	}
	seed := partsOf(Source{}, rows)[0].Packed
	for cut := range len(seed.Columns) {
		if (&Packed{Header: seed.Header, Columns: seed.Columns[:cut]}).Unpack(new(Piece)) == nil {
			f.Fatalf("a piece is read from its first %d bytes", cut)
		}
	}
	f.Add(seed.Columns)
	f.Fuzz(func(t *testing.T, columns []byte) {
		var p Piece
		if (&Packed{Header: seed.Header, Columns: columns}).Unpack(&p) == nil {
			for _, i := range p.All {
				p.Row(i, new(Row))
			}
		}
	})
}
