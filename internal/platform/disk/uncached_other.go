//go:build !linux

package disk

// Uncached returns f: only on Linux do its writes bypass the page cache.
func Uncached(f File) File { return f }
