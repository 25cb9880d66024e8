//go:build !amd64 || purego

package sketch

const lanes = 0

func (b *Builder) round(timesSpeed bool) { b.roundPortable(timesSpeed) }
