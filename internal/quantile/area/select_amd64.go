//go:build !purego

package area

import "golang.org/x/sys/cpu"

// ways are the implementations that this processor can run, the fastest last.
var ways = []func(*Selection){(*Selection).runPortable}

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		ways = append(ways, (*Selection).runAVX2)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		ways = append(ways, (*Selection).runAVX512)
	}
}

func (s *Selection) runAVX2() {
	for s.job < len(s.jobs) {
		if inside, doubtful := selectAVX2(s); doubtful != 0 {
			s.settle(inside, doubtful)
		} else if s.job < len(s.jobs) {
			j := &s.jobs[s.job]
			s.settle(j.clip.test(j.batchAt(s.point)))
		}
	}
}

// selectAVX2 is selectAVX512 without masks. It reads whole batches, and so past the end of a list.
// Where that would reach into another page, which may not exist, it stops and returns zeros.
//
//go:noescape
func selectAVX2(s *Selection) (inside, doubtful uint32)

// packings has, for each choice among eight words, the shuffle of bytes that moves those to the front.
//
//lint:ignore U1000 only the assembly reads it
var packings = func() (table [256][16]byte) {
	for choice := range table {
		shuffle := table[choice][:0]
		for word := range byte(8) {
			if choice>>word&1 != 0 {
				shuffle = append(shuffle, 2*word, 2*word+1)
			}
		}
	}
	return table
}()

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
