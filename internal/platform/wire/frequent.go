package wire

import "github.com/gridline/gridline/internal/model/epoch"

func (m *Pair) code(c *coder) { c.blob(&m.Data) }

func (m *Grant) code(c *coder) {
	number(c, &m.Ceilings.Short)
	number(c, &m.Ceilings.Long)
	list(c, &m.Epochs, codeEpoch)
	number(c, &m.Time)
	c.bool(&m.Leapt)
}

func (m *Forward) code(c *coder) {
	list(c, &m.Batches, func(c *coder, b *ForwardedBatch) {
		number(c, &b.ID)
		number(c, &b.Group)
		c.blob((*[]byte)(&b.Batch))
		c.bool(&b.Lent)
		number(c, &b.Through)
	})
	if c.has(len(m.ShedCounts)+len(m.RefusedCounts)+len(m.DelayedSheds)+len(m.LeftNotes) > 0) {
		list(c, &m.ShedCounts, func(c *coder, s *ShedCount) {
			number(c, &s.Group)
			number(c, &s.Second)
			number(c, &s.Readings)
			c.seldom(&s.Cells, len(s.Cells) > 0)
		})
		c.seldom(&m.RefusedCounts, len(m.RefusedCounts) > 0)
		c.seldom(&m.DelayedSheds, len(m.DelayedSheds) > 0)
		c.seldom(&m.LeftNotes, len(m.LeftNotes) > 0)
	}
}

func (m *Acks) code(c *coder) {
	list(c, &m.Saved, number)
	list(c, &m.Others, func(c *coder, a *Ack) {
		number(c, &a.ID)
		smallNumbers(c, &a.Statuses)
		c.seldom(&a.Transfers, len(a.Transfers) > 0)
		c.bool(&a.Late)
	})
	if c.has(m.Shedding != nil) {
		if c.out == nil {
			m.Shedding = new(Shedding)
		}
		number(c, &m.Shedding.Vehicles)
		number(c, &m.Shedding.Delayed)
		c.bool(&m.Shedding.Old)
	}
}

func (m *SealedFrame) code(c *coder) {
	codeEpoch(c, &m.Epoch)
	number(c, &m.Previous.Second)
	c.array(m.Previous.Head[:])
	c.blob(&m.Compressed)
	c.blob(&m.Arrivals)
	list(c, &m.Entries, (*coder).blob)
}

func (m *Delivery) code(c *coder) {
	number(c, &m.Group)
	c.blob(&m.Frame)
	number(c, &m.Number)
	c.bool(&m.Relay)
	codeStamp(c, &m.Stamp)
}

func (d *SpeculativeFrame) code(c *coder) { (*Delivery)(d).code(c) }

func (m *ConfirmFrame) code(c *coder) {
	number(c, &m.Group)
	number(c, &m.Second)
	number(c, &m.Sum)
	c.blob(&m.More)
	c.bool(&m.Relay)
	codeStamp(c, &m.Stamp)
}

func (m *FrameAck) code(c *coder) {
	number(c, &m.Group)
	number(c, &m.Number)
}

func codeEpoch(c *coder, id *epoch.ID) {
	number(c, &id.Group)
	number(c, &id.Number)
}

func codeStamp(c *coder, s *epoch.Stamp) {
	number(c, &s.Number)
	number(c, &s.Term)
	number(c, &s.Index)
}
