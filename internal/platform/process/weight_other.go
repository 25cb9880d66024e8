//go:build !linux

package process

// Weigher returns nil, since only on Linux does a process ask for a larger share of the cores.
func Weigher() func(weight float64) { return nil }
