//go:build !purego

package archive

import "golang.org/x/sys/cpu"

var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// unpackVectors is unpack for differences of at most 16 bits.
//
//go:noescape
func unpackVectors(b *deltaBlock, out *[blockValues]uint16)

// A spreading puts a mini-block's differences of one width into 16 bits each, four in each 64.
type spreading struct {
	bytes [64]uint8 // which packed byte goes where
	bits  [64]uint8 // at which bit of its 64 each byte then begins
}

//lint:ignore U1000 only the assembly reads it
var spreadings = func() (table [17]spreading) {
	for width := range table {
		for i := range 64 {
			first := i / 8 * 4 * width
			table[width].bytes[i], table[width].bits[i] = uint8(first/8+i%8), uint8(first%8+i%8/2*width+i%2*8)
		}
	}
	return table
}()

// carries has, for each of the three steps of a sum across groups of four, and then for the last of all, the value that each takes.
//
//lint:ignore U1000 only the assembly reads it
var carries = func() (table [4][miniBlockValues]uint16) {
	for i := range uint16(miniBlockValues) {
		table[0][i], table[1][i], table[2][i], table[3][i] = (i|3)-4, (i|3)-8, (i|3)-16, miniBlockValues-1
	}
	return table
}()
