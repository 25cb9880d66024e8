//go:build !linux

package bench

import "errors"

func (d *stallingDisks) attach(string) error { return errors.New("stalling a disk needs Linux") }
