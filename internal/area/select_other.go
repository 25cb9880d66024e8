//go:build !amd64 || purego

package area

import "github.com/gridline/gridline/internal/reading"

func (c Clip) selectFast(room, speeds []reading.Speed, x, y []uint16) (moving, stopped int) {
	return c.selectPortable(room, speeds, x, y)
}
