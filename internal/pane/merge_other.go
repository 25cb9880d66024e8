//go:build !amd64 || purego

package pane

import "github.com/gridline/gridline/internal/reading"

func merge(dst, a, b []reading.Speed) { mergePortable(dst, a, b) }
