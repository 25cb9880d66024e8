package archive

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestDifferencesOfEveryWidthAreUnpackedAsTheLibraryPackedThem(t *testing.T) {
	defer func(had bool) { hasVectors = had }(hasVectors)
	random := rand.New(rand.NewPCG(1, 1))
	for _, hasVectors = range []bool{hasVectors, false} {
		for n := range 1000 {
			narrow, wide, want := make([]int32, 1+n), make([]int64, 1+n), []uint16{7}
			origin, shift, width := random.Int64N(1<<30)-1<<29, uint16(n%4), 0
			for i := range narrow {
				if i%50 == 0 {
					width = random.IntN(1 + n%31)
				}
				wide[i] = origin + random.Int64N(1<<width)
				narrow[i], want = int32(wide[i]), append(want, uint16(wide[i]-origin)<<shift)
			}
			of32, _ := parquet.DeltaBinaryPacked.EncodeInt32(nil, narrow)
			of64, _ := parquet.DeltaBinaryPacked.EncodeInt64(nil, wide)
			for _, page := range [][]byte{of32, of64} {
				if got, err := appendDeltas([]uint16{7}, page, origin, shift); err != nil || !slices.Equal(got, want) {
					t.Fatalf("%d values, with vectors %v: %v, %v and not %v", 1+n, hasVectors, err, got, want)
				}
				if _, err := appendDeltas([]uint16{}, page[:random.IntN(len(page))], origin, shift); err == nil {
					t.Fatalf("a page of %d values was taken though cut short", 1+n)
				}
			}
		}
	}
}
