package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A shape is parts, each an outline and its holes. Rings are built so that they cannot cross.
type shape [][][]place

// ragged is the most by which a blob's radius differs from the mean, as a fraction of it.
const ragged = 0.4

// blob is a ring whose vertices go once round the origin, at a wandering distance of about 1.
func blob(vertices int, random *rand.Rand) []place {
	type wave struct{ turns, height, phase float64 }
	var waves []wave
	for turns, height := 2.0, ragged*0.4; turns < float64(vertices); turns, height = 2*turns+1, height*0.6 {
		waves = append(waves, wave{turns, height * between(random, 0.4, 1), between(random, 0, 2*math.Pi)})
	}
	ring := make([]place, vertices)
	for i := range ring {
		angle, radius := 2*math.Pi*(float64(i)+between(random, -0.3, 0.3))/float64(vertices), 1.0
		for _, w := range waves {
			radius += w.height * math.Sin(w.turns*angle+w.phase)
		}
		ring[i] = heading(angle).times(radius)
	}
	return ring
}

func moved(ring []place, scale float64, to place) []place {
	for i := range ring {
		ring[i] = ring[i].times(scale).plus(to)
	}
	return ring
}

// fit distorts and rotates s at random, gives it an area in square metres, and moves its origin to a place.
func (s shape) fit(at place, area float64, random *rand.Rand) shape {
	now := 0.0
	for _, part := range s {
		for _, ring := range part {
			for i, p := range ring {
				next := ring[(i+1)%len(ring)]
				now += (p.x*next.y - next.x*p.y) / 2 // holes go clockwise, and so count against
			}
		}
	}
	scale, long, forward := math.Sqrt(area/now), between(random, 1, 1.5), heading(between(random, 0, 2*math.Pi))
	for _, part := range s {
		for _, ring := range part {
			for i, p := range ring {
				ring[i] = at.plus(forward.times(p.x * scale * long)).plus(forward.left().times(p.y * scale / long))
			}
		}
	}
	return s
}

func junction(at place, area float64, random *rand.Rand) shape {
	return shape{{blob(4+random.IntN(9), random)}}.fit(at, area, random)
}

// district returns an irregular polygon. One in ten has holes, one in ten has several parts, and one in twenty has 1,000 vertices.
func district(at place, area float64, random *rand.Rand) shape {
	vertices := 12 + random.IntN(50)
	if random.IntN(20) == 0 {
		vertices = 1000
	}
	s := shape{{blob(vertices, random)}}
	if random.IntN(10) == 0 {
		for i := range 1 + random.IntN(3) {
			hole := moved(blob(5+random.IntN(12), random), 0.16, heading(float64(i)*2*math.Pi/3).times(0.3))
			slices.Reverse(hole)
			s[0] = append(s[0], hole)
		}
	}
	if random.IntN(10) == 0 {
		for i := range 1 + random.IntN(3) {
			size := between(random, 0.3, 0.8)
			away := heading(float64(i) * 2 * math.Pi / 3).times((1 + size) * (1 + ragged))
			s = append(s, [][]place{moved(blob(8+random.IntN(24), random), size, away)})
		}
	}
	return s.fit(at, area, random)
}

// corridor is a strip along a line that bends gently.
func corridor(line []place, width float64) shape {
	ring := make([]place, 2*len(line))
	for i, at := range line {
		aside := line[min(i+1, len(line)-1)].minus(line[max(i-1, 0)]).left().scaled(width / 2)
		ring[i], ring[len(ring)-1-i] = at.minus(aside), at.plus(aside)
	}
	return shape{{ring}}
}

// everything is a ring round the whole city.
func everything(size place, random *rand.Rand) shape {
	middle := size.times(0.5)
	return shape{{moved(blob(24, random), 1.8*math.Sqrt(middle.squared()), middle)}}
}
