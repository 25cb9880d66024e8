//go:build !linux

package main

import "errors"

func (*faultsCommand) Run() error {
	return errors.New("faults are made with Linux's namespaces, so this command needs Linux")
}
