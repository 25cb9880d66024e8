//go:build !amd64 || purego

package sketch

func addTally(to []uint32, from []uint16) { addTallyPortable(to, from) }

func addTallies(to, from []uint16) { addTallyPortable(to, from) }

func sumTally(sums, counts []uint32) uint64 { return sumTallyPortable(sums, counts) }

func applyTally[T counter](weights []T, counts []uint32, sign T) {
	applyTallyPortable(weights, counts, sign)
}
