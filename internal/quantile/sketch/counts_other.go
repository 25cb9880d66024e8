//go:build !amd64 || purego

package sketch

func addTally(to, from []uint32) { addTallyPortable(to, from) }

func sumTally(sums, counts []uint32) uint64 { return sumTallyPortable(sums, counts) }

func applyTally[T counter](weights []T, counts []uint32, sign T) {
	applyTallyPortable(weights, counts, sign)
}
