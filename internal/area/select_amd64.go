//go:build !purego

package area

import (
	"golang.org/x/sys/cpu"

	"github.com/gridline/gridline/internal/reading"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

func (c Clip) selectFast(room, speeds []reading.Speed, x, y []uint16) (moving, stopped int) {
	if !hasAVX512 {
		return c.selectPortable(room, speeds, x, y)
	}
	terms := c.terms()
	for i := 0; i < len(speeds); i += batch {
		done, m, s, inside, doubtful := selectAVX512(&terms[0], len(terms), &room[moving], &speeds[i], &x[i], &y[i], len(speeds)-i)
		i, moving, stopped = i+done, moving+m, stopped+s
		if doubtful != 0 {
			m, s = c.settle(inside, doubtful, room[moving:], speeds[i:], x[i:], y[i:])
			moving, stopped = moving+m, stopped+s
		}
	}
	return moving, stopped
}

// selectAVX512 does Select's work up to the first batch that has a doubtful point, and returns that batch's test.
//
//go:noescape
func selectAVX512(terms *term, count int, room, speeds *reading.Speed, x, y *uint16, n int) (done, moving, stopped int, inside, doubtful uint32)
