package api

import "slices"

// A Grace is one of the times after a second's end up to which its readings are saved.
type Grace struct {
	GraceMS      int   `json:"grace_ms"`
	FromMS       int64 `json:"from_ms,omitempty" doc:"The start of the second from which every reading has it. Absent while some group has yet to take up an added grace."`
	PartlyFromMS int64 `json:"partly_from_ms,omitempty" doc:"Present if a fault has held up some groups. The others have it from this second on."`
}

// Graces are all of a city's. Each list is in order of length.
type Graces struct {
	Graces []Grace `json:"graces" doc:"The list in which an acknowledgement's code counts."`
	Adding []Grace `json:"adding,omitempty" doc:"Those that some group has yet to take up, but for the city's last."`
}

// ListGraces sets apart those of a city's graces that some station may not count yet, since each would shift the numbers of the longer ones.
// The code of a station that does count them is then too high, which is still an upper bound, because the last grace is always listed.
func ListGraces(all []Grace) (list Graces) {
	for i, g := range all {
		if g.FromMS == 0 && 0 < i && i < len(all)-1 {
			list.Adding = append(list.Adding, g)
		} else {
			list.Graces = append(list.Graces, g)
		}
	}
	return list
}

// All returns both lists as one, in order of length.
func (g Graces) All() []Grace {
	return slices.SortedFunc(slices.Values(slices.Concat(g.Graces, g.Adding)), func(a, b Grace) int { return a.GraceMS - b.GraceMS })
}

// NewGraces are later graces to add to a running cluster.
type NewGraces struct {
	GracesMS []int `json:"graces_ms" minItems:"1" maxItems:"6" nullable:"false" doc:"Each is rounded up to the city's grace_ms plus whole seconds. One that the city has is left as it is."`
}
