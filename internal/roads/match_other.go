//go:build !amd64 || purego

package roads

// vectors says whether matchProbes uses the processor's vector instructions.
var vectors = false

func (n *Network) matchProbes(probes []probe, matches []Match) { n.matchPortable(probes, matches) }
