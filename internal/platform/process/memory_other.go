//go:build !linux

package process

import "math"

func systemMemoryLimit() int { return defaultMemoryLimit }

func fitResourceLimits() int { return math.MaxInt }

func dataLimit() int { return math.MaxInt }
