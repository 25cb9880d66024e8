package main

import "github.com/gridline/gridline/internal/platform/process"

// The command-line parser calls the following methods before the command runs.

func (*mergerCommand) AfterApply() error  { process.Exec("", false); return nil }
func (*gatewayCommand) AfterApply() error { process.Exec("", false); return nil }

// A coordinator is nearly always idle, and with several threads it would spend most of its time waking them.
func (*coordinatorCommand) AfterApply() error { process.Exec("", true); return nil }
