//go:build !purego

package roads

import "golang.org/x/sys/cpu"

// vectors says whether matchProbes uses the processor's vector instructions.
var vectors = cpu.X86.HasAVX2

func (n *Network) matchProbes(probes []probe, matches []Match) {
	if vectors {
		matchAVX2(&n.rule, n.pieces, n.near, probes, matches[:len(probes)])
	} else {
		n.matchPortable(probes, matches)
	}
}

// matchAVX2 is matchPortable for eight pieces at a time. It needs at least one probe, and reads up to two batches past the end of a list.
//
//go:noescape
func matchAVX2(r *rule, pieces []piece, near []uint32, probes []probe, matches []Match)
