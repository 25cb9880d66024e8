//go:build !amd64 || purego

package sketch

const lanes = 0

func (b *Builder) climb() { b.stairs.climb(&b.counts, b.sum.summary, b.sum.unit) }
