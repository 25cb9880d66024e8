//go:build !amd64 || purego

package area

func (s *Selection) run() { s.runPortable() }
