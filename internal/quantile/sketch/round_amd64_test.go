//go:build !purego

package sketch

import "testing"

func TestEveryVectorImplementationRoundsLikeThePortableCode(t *testing.T) {
	defer func(all []rounder) { rounders = all }(rounders)
	for len(rounders) > 1 {
		rounders = rounders[:len(rounders)-1]
		TestTheBuilderRoundsLikeThePortableCode(t)
	}
}
