package clustertime

import "github.com/gridline/gridline/internal/model/reading"

const (
	// Seals are steady once steadySeals have come in a row, all with the same delay, give or take maxJitter milliseconds.
	steadySeals = 30
	maxJitter   = 300
)

// A pace tells seals that are late because the stations' clocks were set back from those that have waited in a queue.
// A queue grows, drains or overflows, so the delay changes or seconds are left out. A clock's error stays the same.
type pace struct {
	second reading.Second // of the latest seal
	offset int64          // that the first of the row proved
	inARow int
}

// next returns the pace after another seal, which proves an offset.
func (p pace) next(s reading.Second, offset int64) pace {
	switch {
	case s == p.second:
		return p
	case s == p.second+1 && max(offset-p.offset, p.offset-offset) <= maxJitter:
		return pace{s, p.offset, p.inARow + 1}
	}
	return pace{s, offset, 1}
}

func (p pace) steady() bool { return p.inARow >= steadySeals }
