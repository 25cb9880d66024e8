//go:build !purego

package area

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2

// lookahead is the number of batches between the one being tested and the one being fetched.
const lookahead = 8

func (s *Selection) run() {
	if !hasAVX512 {
		s.runPortable()
		return
	}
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
