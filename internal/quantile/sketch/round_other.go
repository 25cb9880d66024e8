//go:build !amd64 || purego

package sketch

const lanes = 0

func (b *Builder) round() { b.rounded.round(&b.counts, b.sum.summary, b.sum.unit) }
