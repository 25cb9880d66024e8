//go:build !linux

package main

import (
	"context"
	"errors"
)

func (*nodeBinaryFlag) isolate(context.Context) (done bool, err error) {
	return true, errors.New("this run needs Linux's namespaces")
}
