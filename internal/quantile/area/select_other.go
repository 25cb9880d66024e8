//go:build !amd64 || purego

package area

// implementations lists the implementations that this processor can run, the fastest last.
var implementations = []func(*Selection){(*Selection).runPortable}
