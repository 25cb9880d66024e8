//go:build linux

package faults

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// These faults strike the links of the western third of the stations, whose vehicles still reach them. With a late_s, no reading may be lost.

const (
	// Such a fault lasts until handOnWithin before its first reading is too late, and at least for leastTrouble.
	handOnWithin, leastTrouble = 45 * time.Second, 15 * time.Second

	// Meanwhile a packet takes from half of this to all of it between a station and the centre.
	backhaulDelay = 27 * time.Millisecond
)

func cutBackhaul(s *injection) {
	s.troubleDistrict("are cut off from all other nodes", func(ctx context.Context, district []string) {
		defer s.cutOff(district)()
		<-ctx.Done()
	})
}

func flapBackhaul(s *injection) {
	s.troubleDistrict("keep being cut off together", func(ctx context.Context, district []string) { s.cutNowAndThen(ctx, s.random, district) })
}

func flapLinks(s *injection) {
	s.troubleDistrict("keep being cut off one by one", func(ctx context.Context, district []string) {
		var links sync.WaitGroup
		for _, name := range district {
			random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
			links.Go(func() { s.cutNowAndThen(ctx, random, []string{name}) })
		}
		links.Wait()
	})
}

func (s *injection) cutNowAndThen(ctx context.Context, random *rand.Rand, names []string) {
	for ctx.Err() == nil {
		restore := s.cutOff(names)
		sleep(ctx, between(random, time.Second, 8*time.Second))
		restore()
		sleep(ctx, between(random, time.Second, 8*time.Second))
	}
}

func (s *injection) cutOff(names []string) (restore func()) {
	return s.imposeBothWays(network.Rule{From: names, To: without(s.names, names...), Loss: 1})
}

func (s *injection) imposeBothWays(rule network.Rule) (restore func()) {
	rules := bothWays(rule)
	there, back := s.network.Impose(rules[0]), s.network.Impose(rules[1])
	return func() { there(); back() }
}

func (s *injection) troubleDistrict(how string, trouble func(ctx context.Context, district []string)) {
	defer s.imposeBothWays(network.Rule{From: s.named(view.Station), To: without(s.names, s.named(view.Station)...), Delay: backhaulDelay})()
	longest := s.city.Schedule.Longest()
	district, span := s.westernmost(3), max(leastTrouble, longest-handOnWithin)
	ctx, cancel := context.WithTimeout(s.ctx, span)
	defer cancel()
	var hearing sync.WaitGroup
	if s.city.LateS > 0 {
		s.vehicles.calm.Store(s.Calm)
		defer s.vehicles.calm.Store(false)
		for _, station := range s.city.Stations {
			hearing.Go(func() { s.hearOnce(ctx, station.ID, longest) })
		}
	}
	s.say("%s %s, for %v", list(district), how, span)
	trouble(ctx, district)
	s.say("the network is restored")
	hearing.Wait()
}

// hearOnce sends a station a few readings from all over the city each second, and none of them again until late_s has passed.
func (s *injection) hearOnce(ctx context.Context, station city.StationID, longest time.Duration) {
	url, options := s.cluster.Node(station.Name()).HTTP, client.SendOptions{Token: s.options.Token, TLS: s.options.TLS, ReportGrace: true, NoRetryBudget: true}
	stream, err := client.DialStream(s.ctx, url, options)
	if err != nil {
		s.violation(Stuck, "%s cannot be reached: %v", station.Name(), err)
		return
	}
	defer stream.Close()
	asker, _ := client.NewSender([]string{url}, options) // the URL has just worked
	defer asker.Close()
	var batches sync.WaitGroup
	defer batches.Wait()
	for sleep(ctx, time.Second) {
		batch := s.strayReadings(station)
		batches.Go(func() {
			taken := s.sendOnce(stream, batch)
			if sleep(s.ctx, time.Until(time.UnixMilli(batch[0].Time).Add(longest+3*time.Second))) {
				s.demandSaved(asker, station, taken)
			}
		})
	}
}

func (s *injection) strayReadings(station city.StationID) (batch []client.Reading) {
	const strayVehicles, each = 1 << 62, 4
	for i := range uint64(each) {
		cell := grid.Cell(rand.IntN(s.city.Grid.Cells()))
		r := client.Reading{Vehicle: strayVehicles + each*uint64(station) + i, Time: time.Now().UnixMilli(), Position: s.city.Grid.Bounds(cell).Min, Speed: 1389}
		s.record.Ack(r, client.Unknown)
		batch = append(batch, r)
	}
	return batch
}

// sendOnce returns the readings that the station has taken, by their statuses. It has not taken any that it sheds.
func (s *injection) sendOnce(stream *client.Stream, batch []client.Reading) map[client.Reading]client.ReadingStatus {
	taken, acked := map[client.Reading]client.ReadingStatus{}, make(chan []client.ReadingStatus, 1)
	if stream.Send(batch, func(statuses []client.ReadingStatus) { acked <- slices.Clone(statuses) }) != nil {
		return nil
	}
	for i, status := range <-acked {
		s.vehicles.recordAck(batch[i], status)
		if status != client.Shed && stream.Err() == nil {
			taken[batch[i]] = status
		}
	}
	return taken
}

func (s *injection) demandSaved(asker *client.Sender, station city.StationID, taken map[client.Reading]client.ReadingStatus) {
	ctx, cancel := context.WithTimeout(s.ctx, recoveryTimeout)
	defer cancel()
	for ; len(taken) > 0 && s.ctx.Err() == nil; sleep(ctx, time.Second) {
		readings := slices.Collect(maps.Keys(taken))
		statuses, err := asker.Send(ctx, readings)
		for i, r := range readings {
			s.vehicles.recordAck(r, statuses[i])
			switch {
			case statuses[i] == client.Shed && err == nil: // Only the question was shed.
				continue
			case statuses[i] == client.Late && taken[r] == client.Unknown:
				s.violation(DroppedReading, "%s called the reading at %d from %d, %d %v, and never saved it", station.Name(), r.Time, r.Position.X, r.Position.Y, taken[r])
			case statuses[i].Plain() != client.Saved:
				s.violation(Stuck, "%s called the reading at %d %v, and after late_s %v", station.Name(), r.Time, taken[r], statuses[i])
			case taken[r] == client.Unknown:
				s.run.mu.Lock()
				s.report.HandedOn++
				s.run.mu.Unlock()
			}
			delete(taken, r)
		}
	}
}
