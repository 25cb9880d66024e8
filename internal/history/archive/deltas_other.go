//go:build !amd64 || purego

package archive

var hasVectors = false

func unpackVectors(b *deltaBlock, out *[blockValues]uint16) { b.unpack(out) }
