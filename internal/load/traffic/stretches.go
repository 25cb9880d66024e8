package traffic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/api"
)

// StreetQuery returns the nth of an endless sequence of queries about stretches of street, 100 to 500 m long. They lie
// evenly over the whole road network, and each is a little wider than the street's two lanes. Each is for one
// direction, and a tenth are for one class.
func (m *Model) StreetQuery(n int, mix Mix) Query {
	id := fmt.Sprintf("street%d", n)
	random := newRandom(m.seed, id)
	q := m.parameters(id, n, mix, random)
	line := m.stretch(between(random, 100, 500), random)
	q.WidthM = 2.5 * laneWidth * m.plane.spacing
	q.Area = m.points(corridor(line, q.WidthM))
	for _, at := range line {
		q.Line = append(q.Line, m.plane.pointOf(at))
	}
	q.Measures.Direction = []string{api.Along, api.Against}[n%2]
	if random.IntN(10) == 0 {
		q.Measures.Classes = []string{[]string{"bus", "truck", "car"}[random.IntN(3)]}
	}
	return q
}

// stretch returns the centre line of length metres of some street, or all of a street that is shorter.
func (m *Model) stretch(length float64, random *rand.Rand) []place {
	// A place that is drawn for a street counts only if the street is that long, so long streets are chosen more often.
	step := segmentLength * m.plane.spacing
	longest := 2 * math.Sqrt(m.plane.size.squared()) / step
	for {
		line := m.streets[random.IntN(len(m.streets))].line
		last := float64(len(line) - 1)
		if at := between(random, 0, longest); at < last {
			from := at / last * max(0, last-length/step)
			return cut(line, from, min(from+length/step, last))
		}
	}
}

// cut returns the part of a line between two positions, which are indexes of its vertices with a fraction.
func cut(line []place, from, to float64) []place {
	const apart = 0.05 // a vertex that is nearer to an end would make the corridor's outline cross itself
	at := func(position float64) place {
		i := min(int(position), len(line)-2)
		return line[i].plus(line[i+1].minus(line[i]).times(position - float64(i)))
	}
	part := []place{at(from)}
	for i := math.Ceil(from + apart); i < to-apart; i++ {
		part = append(part, line[int(i)])
	}
	return append(part, at(to))
}

// RoadTiming returns the window and the refresh of the nth RoadQuery. Most windows are due on the minute.
func (m *Model) RoadTiming(n int, mix Mix) (window, refresh int) {
	window = []int{60, 300, 900, 1800, 3600}[m.class(n, math.Sqrt2, 15, 45, 25, 10, 5)]
	refresh = min(window, []int{30, 60, 120, 300}[m.class(n, math.SqrtPi, 10, 70, 10, 10)])
	return cmp.Or(mix.Window, window), cmp.Or(mix.Refresh, refresh)
}

// RoadQuery is StreetQuery as a traffic office would make it: with a name and a limit, by distance, and along its line.
// Each kind is a sequence of its own.
func (m *Model) RoadQuery(kind string, n int, mix Mix) Query {
	id := fmt.Sprintf("%s-%d-%s", kind, n, []string{"northbound", "southbound"}[n%2])
	random := newRandom(m.seed, id)
	limit := []float64{8.33, 13.89, 19.44, 27.78}[random.IntN(4)]
	q := Query{
		ID: id, Name: fmt.Sprintf("Avenue %d, Street %d to Street %d", n, random.IntN(100_000), random.IntN(100_000)), LimitMPS: limit,
		Quantiles: []float64{0.5, 0.85}, Epsilon: 0.01, WidthM: math.Round(2.5 * laneWidth * m.plane.spacing),
		Measures: api.Measures{Direction: api.Along, Weight: api.ByDistance, ThresholdsMPS: []float64{limit}},
	}
	q.Window, q.Refresh = m.RoadTiming(n, mix)
	if mix.Epsilon != nil {
		q.Epsilon = *mix.Epsilon
	}
	for _, at := range m.stretch(between(random, 100, 500), random) {
		q.Line = append(q.Line, m.plane.pointOf(at))
	}
	if n%2 == 1 {
		slices.Reverse(q.Line)
	}
	return q
}
