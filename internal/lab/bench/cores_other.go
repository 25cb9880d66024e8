//go:build !linux

package bench

import (
	"errors"

	"github.com/gridline/gridline/internal/cluster"
)

func divideCores(*cluster.Config, int) (release func(), err error) {
	return nil, errors.New("--node-cores needs Linux")
}
