//go:build !linux

package process

// PreferHugePages does nothing: only Linux takes such advice.
func PreferHugePages(int) {}
