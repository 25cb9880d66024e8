package api

// A Grace is one of the times after a second's end up to which its readings are saved.
type Grace struct {
	GraceMS int   `json:"grace_ms"`
	FromMS  int64 `json:"from_ms" doc:"The start of the first second that has it. An earlier reading is not saved in it."`
}

// Graces are all of a city's, from the first to the last.
type Graces struct {
	Graces []Grace `json:"graces"`
}

// NewGraces are later graces to add to a running cluster.
type NewGraces struct {
	GracesMS []int `json:"graces_ms" minItems:"1" maxItems:"6" nullable:"false" doc:"Each is rounded up to the city's grace_ms plus whole seconds. One that the city has is left as it is."`
}
