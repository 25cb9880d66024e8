//go:build !linux

package process

import "time"

func newQuietAlarm(ring func()) alarm { return time.AfterFunc(0, ring) }
