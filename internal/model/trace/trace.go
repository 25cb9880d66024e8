// Package trace says where the time went, from the end of a second's grace until its answers reached a gateway.
//
// An answer waits for the last frame that it needs. So one trace serves a whole batch of answers, and follows that frame.
// Each node adds the time at which it finished its stage, by its own wall clock. Traces are for operators, and decide nothing.
package trace

// A Stage is one step on the way from a seal to a subscriber.
type Stage uint8

// The first four are at stations.
const (
	Pause    Stage = iota // the writer's process did not run when the grace ended
	Forward               // the writer waited for another station's readings
	Election              // the group had no writer
	Commit                // the writer waited for its backup, or for their disks
	Delivery              // from the station to the merger
	Build                 // in the merger, which includes a short wait for other frames
	Gateway               // from the merger to the gateway's logic
)

func (s Stage) String() string {
	names := [...]string{"pause", "forward", "election", "commit", "delivery", "build", "gateway"}
	if int(s) >= len(names) {
		return "unknown"
	}
	return names[s]
}

// A Holdup says why a frame left its station late.
type Holdup struct {
	_      struct{} `cbor:",toarray"`
	Stage  Stage    // the one that took longest
	Node   string   // the station that is to blame for it
	LateMS int64    // from the end of the grace until the frame was sent
}

// An Arrival is the coming of some data to a merger.
type Arrival struct {
	_      struct{} `cbor:",toarray"`
	Wall   int64
	From   string  // the station, or the merger of another territory
	Holdup *Holdup // nil if it left on time
}

// A Trace goes with a batch of answers. Its times are Unix milliseconds.
type Trace struct {
	_    struct{} `cbor:",toarray"`
	Due  int64    // the end of the grace
	Last Arrival  // of the data that the answers waited for
	Sent int64    // by the merger
}

// Spans are the milliseconds that a trace's stages took. Clocks that differ move time from one to the next.
type Spans struct{ Station, Delivery, Build, Gateway int64 }

// Spans divides the time until a batch was received.
func (t *Trace) Spans(received int64) Spans {
	var left int64
	if t.Last.Holdup != nil {
		left = t.Last.Holdup.LateMS
	}
	// What came before the grace ended held nothing up.
	arrived := max(t.Last.Wall, t.Due)
	return Spans{Station: left, Delivery: max(0, arrived-t.Due-left), Build: max(0, t.Sent-arrived), Gateway: max(0, received-t.Sent)}
}

// Blame returns the stage that took longest, and its node. The last two stages are the merger's, which sent the batch.
func (t *Trace) Blame(s Spans, merger string) (Stage, string) {
	switch longest := max(s.Station, s.Delivery, s.Build, s.Gateway); {
	case longest == s.Station && t.Last.Holdup != nil:
		return t.Last.Holdup.Stage, t.Last.Holdup.Node
	case longest == s.Delivery:
		return Delivery, t.Last.From
	case longest == s.Build:
		return Build, merger
	}
	return Gateway, merger
}
