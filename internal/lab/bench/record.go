package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Record is what one part of a run saw.
type Record struct {
	Profile     Profile
	Start       reading.Second
	Part        Part
	Fingerprint uint64 // of the traffic model
	Missing     []int  `cbor:"-"` // in the sum of all records: the parts that gave none

	Sent         Sent
	Answers      Answers
	Bulk         Bulk
	Recoveries   []Recovery
	Machine      *Machine      // nil where there is no /proc
	PlanResponse *PlanResponse // nil unless the stations were limited and there was a surge
	Attack       *AttackResult // nil unless there was one
	Outage       *Outage       // nil but in the first part of roadside
	Upkeep       *Upkeep       // nil unless there was any
	ZoneBytes    uint64        // sent between the zones of nation, in the steady part
	Notes        []string      // things that a reader of the report should know
	Void         []string      // reasons why the run is invalid
}

// A Part is one of Count subsets of the stations and of the queries. The zero Part has none of either.
type Part struct{ Index, Count int }

// Sent is the senders' record.
type Sent struct {
	load.Totals
	Offered, Saved []uint64 // in each second of the run
	ByStation      map[int]Heard
	Exceptions     []Exception
}

// Heard counts the readings that were first sent to one station.
type Heard struct{ Offered, Saved uint64 }

func (h Heard) plus(other Heard) Heard {
	return Heard{h.Offered + other.Offered, h.Saved + other.Saved}
}

func newSent(seconds int) Sent {
	return Sent{Totals: load.Totals{Acks: latency.Histogram{}, Lag: latency.Histogram{}}, Offered: make([]uint64, seconds), Saved: make([]uint64, seconds), ByStation: map[int]Heard{}}
}

// Answers is the subscribers' record.
type Answers struct {
	Latency, Far, Whole       latency.Histogram
	Waiting                   latency.Histogram   // from the cut-off, for the queries that wait for late readings; they are in no other
	Roads, FirstOfRoads       latency.Histogram   // for the roads of country and the rows of nation, which are in no other
	BySecond                  []latency.Histogram // of the windows that end with each second of the run
	First, FirstOfEverySecond latency.Histogram   // until a new query's first complete answer; of all, and of those that refresh each second
	Incomplete, Gaps          int                 // windows
	Moves                     int                 // of subscriptions from one gateway to another
	Audit                     audit.Result        // of order, presence and form
	Samples                   []Sample
	Tables                    []Table
	Rows                      []Row
}

func newAnswers(seconds int) Answers {
	h := Answers{Latency: latency.Histogram{}, Far: latency.Histogram{}, Waiting: latency.Histogram{}, First: latency.Histogram{}, FirstOfEverySecond: latency.Histogram{}}
	h.Whole, h.Roads, h.FirstOfRoads = latency.Histogram{}, latency.Histogram{}, latency.Histogram{}
	for range seconds {
		h.BySecond = append(h.BySecond, latency.Histogram{})
	}
	return h
}

func (h *Answers) merge(other *Answers) {
	h.Latency.Merge(other.Latency)
	h.Far.Merge(other.Far)
	h.Whole.Merge(other.Whole)
	h.Waiting.Merge(other.Waiting)
	h.Roads.Merge(other.Roads)
	h.FirstOfRoads.Merge(other.FirstOfRoads)
	h.First.Merge(other.First)
	h.FirstOfEverySecond.Merge(other.FirstOfEverySecond)
	for i := range min(len(h.BySecond), len(other.BySecond)) {
		h.BySecond[i].Merge(other.BySecond[i])
	}
	h.Incomplete = h.Incomplete + other.Incomplete
	h.Gaps = h.Gaps + other.Gaps
	h.Moves = h.Moves + other.Moves
	h.Audit.Merge(other.Audit)
	h.Samples = append(h.Samples, other.Samples...)
	h.Tables, h.Rows = append(h.Tables, other.Tables...), append(h.Rows, other.Rows...)
}

// A Sample is an answer that was sampled to be checked exactly.
type Sample struct {
	Query  int // its number
	Answer api.Answer
}

// Write stores a record in a file, without the lists of unsaved readings that exceed its share of exceptionBytes.
func (r *Record) Write(path string) error {
	room := exceptionBytes
	if r.Profile.Feeds { // The lists then hold the age at which each late reading was saved, too.
		room *= 8
	}
	if dropped := r.Sent.shrink(room / max(1, r.Part.Count)); dropped > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("part %d lost too many readings to list them all, so %d seconds of single stations are in doubt", r.Part.Index, dropped))
	}
	encoded, err := r.encode()
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func (r *Record) encode() ([]byte, error) {
	plain, err := cbor.Marshal(r)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(plain, nil), nil
}

// ReadRecord reads what Write stored.
func ReadRecord(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r, err := decodeRecord(f)
	if err != nil {
		return nil, fmt.Errorf("%s is not the record of a part: %w", path, err)
	}
	return r, nil
}

func decodeRecord(in io.Reader) (*Record, error) {
	plain, err := zstd.NewReader(in, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		return nil, err
	}
	var r Record
	if err := mode.NewDecoder(plain).Decode(&r); err != nil {
		return nil, err
	}
	if r.Part.Count > 0 && (r.Part.Index < 0 || r.Part.Index >= r.Part.Count || len(r.Sent.Saved) != r.Profile.Seconds || len(r.Sent.Offered) != r.Profile.Seconds) {
		return nil, errors.New("it does not match its own profile")
	}
	return &r, r.Profile.Validate()
}
