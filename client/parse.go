package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/resume"
)

// A parser reads answers. Nearly all are ok or empty, and formatted just as their query's last one was, so a fast path matches the constant
// text and reads only the numbers. Anything else goes to encoding/json.
type parser struct {
	queries   map[string]*seenQuery
	values    []api.Value    // the rest of the block from which answers' values are cut
	shares    []float64      // likewise, for their Standing
	samplings []api.Sampling // and their Sampling
	intervals []api.Interval
	prune     int // the number of queries at which to look for deleted ones
}

// A seenQuery is what stays the same from one of a query's answers to the next.
type seenQuery struct {
	id   string
	last resume.Position // of the newest answer that was passed on
	// caughtUpOn is the number of the last link without positions that had a new answer. From then on its gateway knows the position too.
	caughtUpOn int

	constant   []byte // the JSON of the area, generation and epsilon, if known
	area       api.Area
	generation uint64
	epsilon    float64

	version string // of its network, in the last answer of a segment
}

func (p *parser) parse(data []byte, a *api.Answer) (*seenQuery, error) {
	if q := p.parseFast(data, a); q != nil {
		return q, nil
	}
	var parsed api.Answer // separate from a, which can then stay on the caller's stack
	if err := json.Unmarshal(data, &parsed); err != nil {
		return nil, fmt.Errorf("reading an answer: %w", err)
	}
	*a = parsed
	q := p.queries[a.Query]
	if q == nil {
		q = p.add(a)
	}
	if a.Segment != "" {
		q.version = a.NetworkVersion
	} else if from, to := bytes.Index(data, []byte(`,"area":`)), bytes.Index(data, []byte(`,"observed":`)); 0 < from && from < to && !bytes.Equal(data[from:to], q.constant) {
		q.learn(data[from:to])
	}
	return q, nil
}

// learn keeps the constant part of an answer, if it holds the area, the generation and epsilon, and nothing else.
func (q *seenQuery) learn(constant []byte) {
	var fields struct {
		Area       api.Area `json:"area"`
		Generation uint64   `json:"generation"`
		Epsilon    float64  `json:"epsilon"`
	}
	decoder := json.NewDecoder(bytes.NewReader(fmt.Appendf(nil, "{%s}", constant[1:])))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&fields) == nil && decoder.InputOffset() == int64(len(constant)+1) {
		q.constant = bytes.Clone(constant)
		q.area = fields.Area
		q.epsilon = fields.Epsilon
		q.generation = fields.Generation
	}
}

// name gives an answer its query's id, and returns that query.
func (p *parser) name(id []byte, a *api.Answer) *seenQuery {
	if q := p.queries[string(id)]; q != nil {
		a.Query = q.id
		return q
	}
	a.Query = string(id)
	return p.add(a)
}

func (p *parser) add(a *api.Answer) *seenQuery {
	if p.queries == nil {
		p.queries = map[string]*seenQuery{}
	}
	if len(p.queries) >= p.prune {
		maps.DeleteFunc(p.queries, func(_ string, q *seenQuery) bool { return q.last.EndMS < a.EndMS-forgetAfterMS })
		p.prune = 2*len(p.queries) + 1024
	}
	q := &seenQuery{id: a.Query}
	p.queries[q.id] = q
	return q
}

// parseFast returns nil unless data is an ok or empty answer in the expected format.
func (p *parser) parseFast(data []byte, a *api.Answer) *seenQuery {
	s := scanner{rest: data}
	q := p.queries[string(s.skip(`{"query":"`).name())]
	if q == nil || q.constant == nil && q.version == "" {
		return nil
	}
	*a = api.Answer{Query: q.id, Status: api.OK, Area: q.area, Generation: q.generation, Epsilon: q.epsilon}
	empty := s.has(`","status":"empty`)
	if empty {
		a.Status = api.Empty
	} else {
		s.skip(`","status":"ok`)
	}
	a.StartMS = int64(s.skip(`","start_ms":`).integer())
	a.EndMS = int64(s.skip(`,"end_ms":`).integer())
	if q.constant != nil && bytes.HasPrefix(s.rest, q.constant) {
		s.rest = s.rest[len(q.constant):]
	} else if q.version == "" || !s.readSegment(q.version, a) {
		return nil
	}
	a.Observed = s.skip(`,"observed":`).number()
	s.readLacks(a)
	if s.has(`,"standing":`) {
		a.Standing = p.keep(s.number())
	}
	a.Thin = s.has(`,"thin":true`)
	a.CutoffMS = int64(s.skip(`,"cutoff_ms":`).integer())
	a.Final = s.has(`,"final":true`)
	if !a.Final {
		s.skip(`,"final":false`)
	}
	if s.has(`,"imported":`) {
		a.Imported = s.number()
	}
	if empty {
		a.Count = s.skip(`,"count":`).integer()
		p.readSampling(&s, a)
		if s.bad || string(s.rest) != "}" {
			return nil
		}
		return q
	}
	a.Error = s.skip(`,"error":`).number()
	a.Count = s.skip(`,"count":`).integer()
	a.Values = p.readValues(s.skip(`,"values":[`))
	a.MeanMPS = s.skip(`,"mean_mps":`).number()
	for more := s.has(`,"above":[`); more; more = s.next() {
		a.Above = append(a.Above, api.Share{
			SpeedMPS: s.skip(`{"speed_mps":`).number(),
			Share:    s.skip(`,"share":`).number(),
			Low:      s.skip(`,"low":`).number(),
			High:     s.skip(`,"high":`).number(),
		})
	}
	p.readSampling(&s, a)
	if s.bad || string(s.rest) != "}" {
		return nil
	}
	return q
}

// readSegment reads what a segment's answer has in the place of a query's constant part. It expects a version of the network.
func (s *scanner) readSegment(version string, a *api.Answer) (ok bool) {
	digest := s.skip(`,"area":{"digest":"`).name()
	if s.bad || len(digest) > len(version) || version[:len(digest)] != string(digest) {
		return false
	}
	a.Area.Digest, a.NetworkVersion = version[:len(digest)], version
	for i, before := range [...]string{`","bbox":[`, ",", ",", ","} {
		sign := 1.0
		if s.skip(before).has("-") {
			sign = -1
		}
		degrees := s.integer()
		fraction, places := s.skip(".").digits()
		a.Area.BBox[i], s.bad = sign*float64(degrees*1e7+fraction)/1e7, s.bad || places != 7
	}
	a.Generation = s.skip(`]},"generation":`).longInteger()
	a.Epsilon = s.skip(`,"epsilon":`).number()
	a.Segment = string(s.skip(`,"segment":"`).name())
	s.skip(`","network_version":"`).skip(version).skip(`"`)
	if s.has(`,"rows_left":`) {
		a.RowsLeft = new(int(s.integer()))
	}
	if s.has(`,"unmatched":`) {
		a.Unmatched = new(s.integer())
	}
	if s.has(`,"close_calls":`) {
		a.CloseCalls = s.integer()
	}
	return !s.bad
}

// longInteger reads up to 16 digits, which a generation may have.
func (s *scanner) longInteger() uint64 {
	value := s.integer()
	if len(s.rest) > 0 && s.rest[0]-'0' <= 9 {
		value, s.rest = 10*value+uint64(s.rest[0]-'0'), s.rest[1:]
	}
	return value
}

// readLacks reads the fields that say what the readings may not show. A count that is not known is left to the slow path.
func (s *scanner) readLacks(a *api.Answer) {
	if s.has(`,"refused":`) {
		a.Refused = s.integer()
	}
	if s.has(`,"refused_share":`) {
		a.RefusedShare = s.number()
	}
	if s.has(`,"silent_stations":`) {
		a.SilentStations = int(s.integer())
	}
	if s.has(`,"silent_share":`) {
		a.SilentShare = s.number()
	}
	if s.has(`,"without_heading":`) {
		a.WithoutHeading = int64(s.integer())
	}
	if s.has(`,"without_class":`) {
		a.WithoutClass = int64(s.integer())
	}
	if s.has(`,"without_tag":`) {
		a.WithoutTag = int64(s.integer())
	}
	for more := s.has(`,"doubt":["`); more; {
		a.Doubt = append(a.Doubt, string(s.name()))
		more = s.has(`","`)
		if !more {
			s.skip(`"]`)
		}
	}
}

func (p *parser) readSampling(s *scanner, a *api.Answer) {
	if s.has(`,"vehicles":`) {
		a.Vehicles = uint32(s.integer())
	}
	if !s.has(`,"sampling":{"mean_mps":`) {
		return
	}
	if len(p.samplings) == 0 {
		p.samplings = make([]api.Sampling, 64)
	}
	a.Sampling, p.samplings = &p.samplings[0], p.samplings[1:]
	a.Sampling.MeanMPS = s.interval()
	a.Sampling.ValuesMPS = p.readIntervals(s.skip(`,"values_mps":[`))
	if s.has(`,"above":[`) {
		a.Sampling.Above = p.readIntervals(s)
	}
	s.skip("}")
}

// readIntervals reads up to the end of their list.
func (p *parser) readIntervals(s *scanner) []api.Interval {
	if cap(p.intervals) < 16 {
		p.intervals = make([]api.Interval, 0, 128)
	}
	intervals := p.intervals
	for more := true; more && !s.bad; more = s.has(",") {
		intervals = append(intervals, s.interval())
	}
	s.skip("]")
	p.intervals = intervals[len(intervals):]
	return slices.Clip(intervals)
}

func (s *scanner) interval() api.Interval {
	both := api.Interval{s.skip("[").number(), s.skip(",").number()}
	s.skip("]")
	return both
}

func (p *parser) keep(share float64) *float64 {
	if len(p.shares) == 0 {
		p.shares = make([]float64, 64)
	}
	kept := &p.shares[0]
	*kept, p.shares = share, p.shares[1:]
	return kept
}

func (p *parser) readValues(s *scanner) []api.Value {
	if cap(p.values) < 16 {
		p.values = make([]api.Value, 0, 128)
	}
	values := p.values
	for more := true; more; more = s.next() {
		values = append(values, api.Value{
			Quantile: s.skip(`{"quantile":`).number(),
			SpeedMPS: s.skip(`,"speed_mps":`).number(),
			LowMPS:   s.skip(`,"low_mps":`).number(),
			HighMPS:  s.skip(`,"high_mps":`).number(),
		})
	}
	p.values = values[len(values):]
	return slices.Clip(values)
}

// A scanner reads text of a known form. It sets bad, for good, at the first mismatch.
type scanner struct {
	rest []byte
	bad  bool
}

// has reads some text if it comes next.
func (s *scanner) has(text string) bool {
	if len(s.rest) < len(text) || string(s.rest[:len(text)]) != text {
		return false
	}
	s.rest = s.rest[len(text):]
	return true
}

func (s *scanner) skip(text string) *scanner {
	s.bad = s.bad || !s.has(text)
	return s
}

// next reads the end of an object in a list, and reports whether another follows.
func (s *scanner) next() bool {
	if s.has("},") {
		return !s.bad
	}
	s.skip("}]")
	return false
}

// name reads up to the end of a string that has no escapes.
func (s *scanner) name() []byte {
	i := 0
	for i < len(s.rest) && s.rest[i] != '"' && s.rest[i] != '\\' {
		i++
	}
	name := s.rest[:i]
	s.rest = s.rest[i:]
	return name
}

// digits reads up to 15 digits, which a float64 holds exactly.
func (s *scanner) digits() (value uint64, n int) {
	for ; n < len(s.rest) && n < 15 && s.rest[n]-'0' <= 9; n++ {
		value = 10*value + uint64(s.rest[n]-'0')
	}
	s.rest = s.rest[n:]
	s.bad = s.bad || n == 0
	return value, n
}

func (s *scanner) integer() uint64 {
	value, _ := s.digits()
	return value
}

var powersOfTen = [...]uint64{1, 10, 100, 1e3, 1e4, 1e5, 1e6}

func (s *scanner) number() float64 {
	text := s.rest
	value, n := s.digits()
	var fraction uint64
	var places int
	if len(s.rest) > 0 && s.rest[0] == '.' {
		fraction, places = s.skip(".").digits()
	}
	end := 0
	for end < len(s.rest) && s.rest[end] != ',' && s.rest[end] != '}' && s.rest[end] != ']' {
		end++
	}
	// Both numbers are exact, so their quotient is rounded once, as a parser would round it.
	if end == 0 && n <= 6 && places <= 6 {
		return float64(value*powersOfTen[places]+fraction) / float64(powersOfTen[places])
	}
	s.rest = s.rest[end:]
	f, err := strconv.ParseFloat(string(text[:len(text)-len(s.rest)]), 64)
	s.bad = s.bad || err != nil
	return f
}
