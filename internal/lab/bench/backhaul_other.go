//go:build !linux

package bench

import (
	"errors"

	"github.com/gridline/gridline/internal/cluster"
)

func narrowCentre(*cluster.Config, float64) (setWidth func(mbit float64), release func(), err error) {
	return nil, nil, errors.New("the link to the centre is made with Linux's namespaces")
}
