package api

// Late is the city's late_s.
type Late struct {
	LateS        int   `json:"late_s" doc:"For how many seconds after its seal a second's readings are still saved."`
	FromMS       int64 `json:"from_ms,omitempty" doc:"The start of the second from which every reading has it. Absent while some group has yet to take up a raise."`
	PartlyFromMS int64 `json:"partly_from_ms,omitempty" doc:"Present if a fault has held up some groups. The others have it from this second on."`
}

// NewLate is a late_s for a running cluster.
type NewLate struct {
	LateS int `json:"late_s" minimum:"0" maximum:"21600" doc:"One that is no longer than the city's changes nothing."`
}

// A Grace is a time after a second's end up to which its readings are saved.
type Grace struct {
	GraceMS      int   `json:"grace_ms"`
	FromMS       int64 `json:"from_ms,omitempty" doc:"As in /v1/late."`
	PartlyFromMS int64 `json:"partly_from_ms,omitempty" doc:"As in /v1/late."`
}

// Graces state the city's grace_ms and late_s as lengths.
type Graces struct {
	Graces []Grace `json:"graces" doc:"The city's grace_ms and, if it has a late_s, the two together."`
}

// NewGraces raise late_s to the largest of them.
type NewGraces struct {
	GracesMS []int `json:"graces_ms" minItems:"1" maxItems:"6" nullable:"false" doc:"The largest, less the city's grace_ms and rounded up to whole seconds, is the new late_s."`
}
