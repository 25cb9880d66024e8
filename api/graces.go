package api

// A Grace is one of the times after a second's end up to which its readings are saved.
type Grace struct {
	GraceMS      int   `json:"grace_ms"`
	FromMS       int64 `json:"from_ms,omitempty" doc:"The start of the second from which every reading has it. Absent while some group has yet to take up an added grace."`
	PartlyFromMS int64 `json:"partly_from_ms,omitempty" doc:"Present if a fault has held up some groups. The others have it from this second on."`
}

// Graces are all of a city's, from the first to the last.
type Graces struct {
	Graces []Grace `json:"graces"`
}

// NewGraces are later graces to add to a running cluster.
type NewGraces struct {
	GracesMS []int `json:"graces_ms" minItems:"1" maxItems:"6" nullable:"false" doc:"Each is rounded up to the city's grace_ms plus whole seconds. One that the city has is left as it is."`
}
