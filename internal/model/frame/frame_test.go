package frame

import (
	"bytes"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

var example = Frame{
	Group: 7, Second: 1_798_761_600,
	Shares: []Share{
		{Cell: 3, Slots: reading.AllSlots},
		{Cell: 4, Slots: 0xff, Speeds: []reading.Speed{0, 0, 1388}, X: []uint16{1, 2, 3}, Y: []uint16{4, 5, 6}},
		{Cell: 5, Slots: 1, Speeds: []reading.Speed{7, 9}, X: []uint16{1, 2}, Y: []uint16{3, 4}, Attributes: []reading.Attributes{0, reading.AttributesOf(360, reading.Bus)}, Tags: []reading.Tag{reading.MaxTag, 0}},
	},
	Delayed: []Share{
		{Cell: 3, Slots: reading.AllSlots, Speeds: []reading.Speed{0, 5}, X: []uint16{1, 2}, Y: []uint16{3, 4}, Ages: []uint16{21_600, 1}},
		{Cell: 5, Slots: reading.AllSlots, Speeds: []reading.Speed{8}, X: []uint16{1}, Y: []uint16{3}, Attributes: []reading.Attributes{9}, Tags: []reading.Tag{550}, Ages: []uint16{31}},
	},
	Whole:       Spans{{First: 0, Last: 3}, {First: 9, Last: 90}},
	Transfers:   []Transfer{{Cell: 4, Slots: ^reading.Slots(0xff), To: 9}},
	Graces:      Graces{Delay: 30, Later: []reading.Second{5, 30, 21_600}},
	Observation: Observation{Shed: 3, ShedDelayed: []AgedShare{{Age: 2, Share: 9, Refused: []Refusal{{Cell: 7, Class: ShedMark | reading.Bus, Readings: 4}}}, {Age: 300, Share: 1}}, HomeSilent: true, Feeders: Feeders{Silent: []city.StationID{-2, 5}, Watched: []city.StationID{5, 6}}, Refused: []Refusal{{Cell: 3, Readings: 70000}, {Cell: 5, Class: reading.Bus, Readings: 2, Saved: 1}}},
}

func TestAFrameSurvivesEncoding(t *testing.T) {
	if got, err := Decode(example.Encode()); err != nil || !reflect.DeepEqual(got, example) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestASilentStationPutsInDoubtOnlyTheShardsOfAHubThatItFeeds(t *testing.T) {
	sent := example
	sent.Shards, sent.HomeSilent = []city.ShardID{1, 2, 5}, false
	sent.Feeders = Feeders{Silent: []city.StationID{-2, 5, 6}, Feeds: []Feed{
		{Station: 5, Shard: 2}, {Station: 5, Shard: 5}, {Station: 6, Shard: AllShards}, {Station: 6, Shard: 1},
	}}
	f, err := Decode(sent.Encode())
	if err != nil || !reflect.DeepEqual(f, sent) || f.IsHomeOf(f.Group) || !f.IsHomeOf(2) {
		t.Fatalf("got %+v, %v", f, err)
	}
	for shard, want := range map[city.ShardID][]city.StationID{1: {-2, 6}, 2: {-2, 5, 6}} {
		if got := f.SilentIn(shard); !slices.Equal(got, want) {
			t.Errorf("in shard %d, %v are silent", shard, got)
		}
	}
}

func TestOnlyALaterFrameThatListsNothingIsQuiet(t *testing.T) {
	quiet := Frame{Group: 7, Second: 100, Graces: Graces{Delay: 5, Later: []reading.Second{5}, Quiet: true}}
	if got, err := Decode(Select(nil, quiet.Encode(), []grid.CellRange{{First: 1, Last: 2}})); err != nil || !got.Quiet || got.Delay != 5 {
		t.Errorf("got %+v, %v", got, err)
	}
	first, lending := quiet, quiet
	first.Delay, lending.Transfers = 0, example.Transfers
	for _, f := range []Frame{first, lending} {
		if _, err := Decode(f.Encode()); err == nil {
			t.Errorf("%+v was accepted", f)
		}
	}
}

func TestPartOfAFrameIsNeverTakenForAWholeOne(t *testing.T) {
	b := example.Encode()
	for n := range b {
		if _, err := Decode(b[:n]); err == nil {
			t.Fatalf("%d of %d bytes were accepted", n, len(b))
		}
	}
}

func TestAnAgeOutOfRangeIsRefused(t *testing.T) {
	for _, age := range []uint16{0, 21_601} {
		delayed := Frame{Delayed: []Share{{Speeds: []reading.Speed{8}, X: []uint16{1}, Y: []uint16{3}, Ages: []uint16{age}}}}
		shed := Frame{Observation: Observation{ShedDelayed: []AgedShare{{Age: age, Share: 1}}}}
		for _, f := range []Frame{delayed, shed} {
			if _, err := Decode(f.Encode()); err == nil {
				t.Errorf("%+v was accepted", f)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		decoded, err := Decode(b)
		if err != nil {
			return
		}
		if trailer, same := bytes.CutPrefix(b, decoded.Encode()); !same || len(trailer) != 0 && len(trailer) != trailerSize {
			t.Fatal("decoding changed the frame")
		}
	})
}

func FuzzCompressionLosesNothingAndSurvivesDamage(f *testing.F) {
	f.Add(example.Encode())
	long := Share{Cell: 1 << 21, Slots: 1}
	for i := range uint16(300) {
		long.Speeds = append(long.Speeds, reading.Speed(i*i/9))
		long.X, long.Y = append(long.X, 40503*i), append(long.Y, 900+i%7)
	}
	f.Add((&Frame{Observation: Observation{Unobserved: true}, Shares: []Share{long}}).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = Decompress(nil, b)
		compressed, err := Compress(nil, b)
		if err != nil {
			return
		}
		if got, err := Decompress([]byte{1}, compressed); err != nil || !bytes.Equal(got[1:], b) {
			t.Fatalf("got % x, %v", got, err)
		}
		for i := range compressed {
			if _, err := Decompress(nil, compressed[:i]); err == nil {
				t.Fatalf("%d of %d bytes were accepted", i, len(compressed))
			}
			compressed[i] ^= 0x81
			_, _ = Decompress(nil, compressed)
			compressed[i] ^= 0x81
		}
	})
}

func TestAFrameThatWasStoredWithoutRotatedShapesOpens(t *testing.T) {
	stored, _ := hex.DecodeString("0200000001000000e80300000000000002000000000000000382808080080001010003250209044300069104000307040500040600") // by 0.9.0
	const want = "0200000001000000e80300000000000002000000000000000300000002000080ffffffffffffffff0400000001000000ffffffffffffffff05000900010002000300040011001200070005000600"
	if got, err := Decompress(nil, stored); err != nil || hex.EncodeToString(got) != want {
		t.Errorf("got %x, %v", got, err)
	}
}

func TestSpeedsOutOfOrderOrRangeAreRefusedWhereverTheyAre(t *testing.T) {
	for n := 1; n < 14; n++ {
		for at := range n {
			for _, odd := range []reading.Speed{0, 100, 104, 113, reading.MaxSpeed, reading.MaxSpeed + 1, 0x8000, 0x8068, 0xffff} {
				speeds := make([]reading.Speed, n)
				for i := range speeds {
					speeds[i] = reading.Speed(100 + i)
				}
				speeds[at] = odd
				if want := slices.IsSorted(speeds) && odd <= reading.MaxSpeed; ascending(speeds) != want {
					t.Fatalf("%v is taken: %v, want %v", speeds, !want, want)
				}
			}
		}
	}
}

func TestWithoutUndoesWith(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(most int) (s Share) {
		hasAttributes, hasTags := random.IntN(2) == 0, random.IntN(2) == 0
		for range random.IntN(most) {
			s.Speeds, s.X, s.Y = append(s.Speeds, reading.Speed(random.IntN(4))), append(s.X, uint16(random.IntN(2))), append(s.Y, uint16(random.IntN(2)))
			if hasAttributes {
				s.Attributes = append(s.Attributes, reading.Attributes(random.IntN(2)))
			}
			if hasTags {
				s.Tags = append(s.Tags, reading.Tag(random.IntN(2)))
			}
		}
		slices.Sort(s.Speeds)
		return s
	}
	count := func(shares ...Share) map[[5]uint16]int {
		counts := map[[5]uint16]int{}
		for _, s := range shares {
			for i, speed := range s.Speeds {
				counts[[5]uint16{uint16(speed), s.X[i], s.Y[i], uint16(s.AttributesAt(i)), uint16(s.TagAt(i))}]++
			}
		}
		return counts
	}
	for range 2000 {
		first, more := draw(40), draw(6)
		sum := first.With(&more)
		if rest, ok := sum.Without(&first); !ok || !slices.IsSorted(sum.Speeds) || !maps.Equal(count(sum), count(first, more)) || !maps.Equal(count(rest), count(more)) {
			t.Fatalf("%v with %v is %v, which leaves %v", first, more, sum, rest)
		}
	}
}

func TestWithoutReturnsTheReadingsAddedSinceAnEarlierState(t *testing.T) {
	share := func(speeds ...reading.Speed) *Share {
		return &Share{Speeds: speeds, X: make([]uint16, len(speeds)), Y: make([]uint16, len(speeds))}
	}
	if rest, ok := share(1, 2, 2, 5).Without(share(2, 5)); !ok || !slices.Equal(rest.Speeds, []reading.Speed{1, 2}) {
		t.Errorf("the rest is %v, %v", rest.Speeds, ok)
	}
	moved := share(2)
	moved.X[0] = 1
	for _, part := range []*Share{share(3), share(2, 2, 2), moved} {
		if _, ok := share(1, 2, 2).Without(part); ok {
			t.Errorf("%+v is taken for a part", part)
		}
	}
}
