//go:build !purego

package area

import "golang.org/x/sys/cpu"

// implementations lists the implementations that this processor can run, the fastest last.
var implementations = []func(*Selection){(*Selection).runPortable}

func init() {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 {
		implementations = append(implementations, (*Selection).runAVX2)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		implementations = append(implementations, (*Selection).runAVX512)
	}
}

func (s *Selection) runAVX2() {
	for s.job < len(s.jobs) {
		if inside, uncertain := selectAVX2(s); inside|uncertain != 0 && s.job < len(s.jobs) {
			s.finishBatch(inside, uncertain)
		} else if s.job < len(s.jobs) {
			s.finishBatch(s.jobs[s.job].test(s.point))
		}
	}
}

// selectAVX2 is selectAVX512 without masks. It reads whole batches, and so past the end of a list.
// Where that would reach into another page, which may not exist, it stops and returns zeros.
//
//go:noescape
func selectAVX2(s *Selection) (inside, uncertain uint32)

// packings has, for each 8-bit mask, the byte shuffle that moves the 16-bit words whose bits are set to the front.
//
//lint:ignore U1000 only the assembly reads it
var packings = func() (table [256][16]byte) {
	for mask := range table {
		shuffle := table[mask][:0]
		for word := range byte(8) {
			if mask>>word&1 != 0 {
				shuffle = append(shuffle, 2*word, 2*word+1)
			}
		}
	}
	return table
}()

func (s *Selection) runAVX512() {
	for s.job < len(s.jobs) {
		if inside, uncertain := selectAVX512(s); s.job < len(s.jobs) {
			s.finishBatch(inside, uncertain)
		}
	}
}

// selectAVX512 runs to the end, or to the first batch that has an uncertain point or heading, and returns that batch's test result.
//
//go:noescape
func selectAVX512(s *Selection) (inside, uncertain uint32)
