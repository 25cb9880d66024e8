//go:build !amd64 || purego

package pane

import "github.com/gridline/gridline/internal/model/reading"

var merges = []func(dst, a, b []reading.Speed){mergePortable}
