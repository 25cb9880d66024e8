package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A history is random steps: no plan is followed, and every message may come late, twice or never.
type history struct {
	*harness
	*rand.Rand
	now    reading.Second
	sent   []reading.Reading
	offers []ownership.TransferOffer
	acks   []ownership.TransferAck
}

func (h *history) anyGroup() *group { return h.groups[h.IntN(len(h.groups))] }

// anyCell keeps to a few cells, of all homes and both blocks, so that things collide.
func (h *history) anyCell() grid.Cell { return []grid.Cell{0, 1, 8, 15, 16}[h.IntN(5)] }

func (h *history) step() {
	g := h.anyGroup()
	switch h.IntN(12) {
	case 0:
		h.now++
	case 1, 2:
		g.seal(h.now - reading.Second(1+h.IntN(3)))
	case 3, 4:
		h.sendReadings()
	case 5:
		if len(h.sent) > 0 {
			r := h.sent[len(h.sent)-1-h.IntN(min(len(h.sent), 60))]
			r.Speed = reading.Speed(h.IntN(100))
			for _, g := range h.groups {
				g.offer(r)
			}
		}
	case 6, 7:
		cell := h.anyCell()
		home := h.groups[h.city.Home(cell)]
		slots := reading.Slots(h.Uint64() | h.Uint64())
		if h.IntN(2) == 0 {
			home.release(g, cell, slots)
		} else {
			g.release(home, cell, slots)
		}
	case 8:
		for _, o := range g.Offers() {
			o.Releases = slices.Clone(o.Releases)
			h.offers = append(h.offers, o)
		}
	case 9:
		for range min(3, len(h.offers)) {
			o := h.offers[len(h.offers)-1-h.IntN(min(len(h.offers), 8))]
			destination := cmp.Or(h.log(o.To), h.groups[o.To.Group])
			destination.commit(OfferEntry(o))
			if ack, _ := destination.Consider(o); ack != nil {
				h.acks = append(h.acks, *ack)
			}
		}
	case 10:
		if len(h.acks) > 0 {
			r := h.acks[h.IntN(len(h.acks))]
			cmp.Or(h.log(r.To), h.groups[r.To.Group]).commit(AckEntry(r))
		}
	case 11:
		// As in a station, a checkpoint is used only once what was open in it is sealed.
		if n := len(g.checkpoints); n > 0 {
			if c := g.checkpoints[h.IntN(n)]; c.untouched <= g.Sealed()+1 {
				g.restart(c)
			}
		}
	}
}

func (h *history) sendReadings() {
	cell := h.anyCell()
	second := h.now - reading.Second(h.IntN(3))
	readings := make([]reading.Reading, 1+h.IntN(12))
	for i := range readings {
		r := h.reading(h.Uint64N(40), cell, second, reading.Speed(h.IntN(int(reading.MaxSpeed)+1)))
		r.Time += h.Int64N(2)
		r.Position.X += h.Int32N(2)
		r.Position.Y += h.Int32N(2)
		readings[i] = r
	}
	h.sent = append(h.sent, readings...)
	h.groups[h.city.Home(cell)].offer(readings...)
	h.anyGroup().offer(readings...)
}

func histories(t *testing.T, run func(*history)) {
	seeds := long.Choose[uint64](30, 300)
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run(&history{harness: newHarness(t), Rand: rand.New(rand.NewPCG(seed, 0)), now: firstSecond})
		})
	}
}

func TestEverySavedReadingIsInExactlyOneFrameWhateverTheSlotTransfers(t *testing.T) {
	histories(t, func(h *history) {
		for range 400 {
			h.step()
		}
		h.mustBeCompleteFrom(firstSecond, h.now+2)
	})
}

func TestReplacedGroupsNeverOwnASlotTwiceAndBecomeCompleteAgain(t *testing.T) {
	histories(t, func(h *history) {
		for range 400 {
			h.step()
			if g := h.anyGroup(); h.IntN(60) == 0 {
				h.replace(city.StationID(h.IntN(len(h.groups))), h.now+1)
			} else if !g.Begun() && h.IntN(20) == 0 {
				g.begin()
			}
		}
		h.mustBeCompleteFrom(h.now+1, h.now+4)
	})
}
