//go:build !amd64 || purego

package area

// implementations are those that this processor can run, the fastest last.
var implementations = []func(*Selection){(*Selection).runPortable}
