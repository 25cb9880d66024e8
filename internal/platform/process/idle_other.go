//go:build !linux

package process

import "time"

// IdleClock returns nil, since only Linux is asked how long its cores were idle.
func IdleClock() func() time.Duration { return nil }
