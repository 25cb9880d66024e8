package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/model/track"
)

// thinFlag is shared by the commands that take a feed.
type thinFlag struct {
	Thin time.Duration `placeholder:"INTERVAL" help:"Keep one reading of each vehicle in each such interval, so that those which report often do not outweigh the others."`
}

func (f *thinFlag) checkThin() error {
	if f.Thin != 0 && (f.Thin < 100*time.Millisecond || f.Thin > time.Hour) {
		return errors.New("--thin must be from 100ms to 1h")
	}
	return nil
}

// unequalAdvice follows a report on a feed.
func unequalAdvice(u *track.Unequal) string {
	if u == nil {
		return ""
	}
	return fmt.Sprintf("; %v: give --thin %ds", u, u.EveryS)
}
