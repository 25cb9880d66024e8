//go:build !purego

package area

import "golang.org/x/sys/cpu"

// ways are the implementations that this processor can run, the fastest last.
var ways = []func(*Selection){(*Selection).runPortable}

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 {
		ways = append(ways, (*Selection).runAVX2)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		ways = append(ways, (*Selection).runAVX512)
	}
}

func (s *Selection) runAVX2() {
	s.runWith(func(c *Clip, x, y []uint16) (inside, doubtful uint32) {
		if len(x) == batch {
			return testAVX2(c, (*[batch]uint16)(x), (*[batch]uint16)(y))
		}
		var xs, ys [batch]uint16
		copy(xs[:], x)
		copy(ys[:], y)
		inside, doubtful = testAVX2(c, &xs, &ys)
		exist := uint32(1)<<len(x) - 1
		return inside & exist, doubtful & exist
	})
}

//go:noescape
func testAVX2(c *Clip, x, y *[batch]uint16) (inside, doubtful uint32)

func (s *Selection) runAVX512() {
	for s.job < len(s.jobs) {
		if inside, doubtful := selectAVX512(s); doubtful != 0 {
			s.settle(inside, doubtful)
		}
	}
}

// selectAVX512 goes on to the end, or to the first batch that has a doubtful point, whose test it returns.
//
//go:noescape
func selectAVX512(s *Selection) (inside, doubtful uint32)
