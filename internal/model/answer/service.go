package answer

// A Service is how a merger serves a query.
type Service uint8

const (
	Prompt    Service = iota // its seconds are built as soon as they are sealed
	Deferred                 // it is expensive, so its seconds are built in the background, after everyone else's
	Suspended                // there is no room for it, so its windows are skipped
)

// A Shortage is the resource for lack of which a query is suspended.
type Shortage uint8

const (
	NoShortage Shortage = iota
	ShortOfCPU
	ShortOfMemory
)
