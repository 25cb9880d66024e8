//go:build !linux

package process

func systemMemoryLimit() int { return defaultMemoryLimit }
