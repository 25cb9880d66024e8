//go:build !purego

package sketch

import "testing"

func TestSlowerClimbersMakeTheSameStairs(t *testing.T) {
	defer func(all []climber) { climbers = all }(climbers)
	for len(climbers) > 1 {
		climbers = climbers[:len(climbers)-1]
		TestTheBuildersStairsAreThoseOfThePortableCode(t)
	}
}
