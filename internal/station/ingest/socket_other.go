//go:build !linux

package ingest

import (
	"errors"
	"net"
)

// A socket is never usable here, so every stream is read as its batches arrive.
type socket struct{}

func socketOf(net.Conn) socket              { return socket{} }
func (socket) usable() bool                 { return false }
func (socket) onReadable(func() bool) error { return errors.ErrUnsupported }
func (socket) read([]byte) (int, error)     { return 0, errors.ErrUnsupported }
func (socket) wakeAt(int) bool              { return false }
func (socket) closeRead()                   {}
