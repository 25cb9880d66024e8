//go:build !amd64 || purego

package area

// ways are the implementations that this processor can run, the fastest last.
var ways = []func(*Selection){(*Selection).runPortable}
