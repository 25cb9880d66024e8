package process

import "time"

// An alarm calls a function once at first, and then after each wait that is set. A time.Timer is one.
type alarm interface {
	Reset(wait time.Duration) bool
	Stop() bool
}
