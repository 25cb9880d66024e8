package plan

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A regrouped cluster does at once what its planner asks for.
type regrouped struct {
	*testing.T
	*Planner
	stations []city.StationID
	rate     func(city.ShardID) int
	uplink   func(city.StationID) float64 // in Mbit/s, or 0 if it is not known
	random   *rand.Rand

	now, steadySince     time.Duration
	regroupings, reseats int
}

func newRegrouped(t *testing.T, c *city.City, stations []city.StationID, mbit float64) *regrouped {
	v := &view.View{City: c, Groups: map[city.GroupID]view.Group{}, Homes: ownership.Homes{}}
	r := &regrouped{T: t, Planner: NewPlanner(Settings{Mode: Full}, c, NewTopology(c), v), stations: stations, random: rand.New(rand.NewPCG(1, 2))}
	r.rate, r.uplink = func(city.ShardID) int { return 2500 }, func(city.StationID) float64 { return mbit }
	if c.InDataCentre() {
		groups, _ := r.FirstGroups(stations)
		r.carryOut(groups)
		return r
	}
	for id, seats := range r.topology.FirstSeats(stations) {
		v.Groups[id] = view.Group{Members: seats, InitialMembers: seats}
	}
	r.ApplyView(v.Snapshot())
	return r
}

func (r *regrouped) carryOut(groups []WantedGroup) {
	for _, g := range groups {
		if g.New {
			r.seat(g.ID, r.topology.NewSeating(r.stations).Fill([]city.StationID{g.Writer}))
		}
		for _, shard := range g.Shards {
			r.view.Homes[shard] = ownership.Home{Group: g.ID}
		}
	}
	r.ApplyView(r.view.Snapshot())
}

func (r *regrouped) seat(id city.GroupID, members []city.StationID) {
	r.view.Groups[id] = view.Group{Members: members, InitialMembers: members, Placed: true}
}

func (r *regrouped) report() {
	loads := map[city.StationID][]wire.GroupLoad{}
	for id, shards := range r.currentGroups() {
		g := wire.GroupLoad{Group: id, Leading: true}
		for _, s := range shards {
			g.Shards = append(g.Shards, wire.ShardLoad{Shard: s.id, Readings: r.rate(s.id)})
		}
		writer := r.view.Groups[id].Members[0]
		loads[writer] = append(loads[writer], g)
	}
	for _, id := range r.stations {
		r.RecordLoad(r.now, id, &wire.StationLoad{CPULimit: 1, UplinkLimit: r.uplink(id) * 1e6 / 8, Groups: loads[id]})
	}
}

// run returns how often the planner has regrouped meanwhile.
func (r *regrouped) run(d time.Duration) int {
	r.regroupings, r.reseats = 0, 0
	for end := r.now + d; r.now < end; r.now += time.Second {
		r.report()
		if wanted := r.Regroup(r.now, r.stations, r.now-r.steadySince); wanted != nil {
			r.regroupings, r.steadySince = r.regroupings+1, r.now
			r.carryOut(wanted.Groups)
			continue
		}
		for id, members := range r.Even(r.stations, func(city.StationID) bool { return true }, func(city.GroupID) bool { return true }) {
			r.reseats++
			r.seat(id, members)
			r.ApplyView(r.view.Snapshot())
		}
	}
	return r.regroupings
}

// expect runs for some minutes, and checks the numbers of regroupings and of groups.
func (r *regrouped) expect(minutes time.Duration, regroupings, groups int) {
	r.Helper()
	if r.run(minutes*time.Minute) != regroupings || len(r.currentGroups()) != groups {
		r.Fatalf("%d regroupings left %d groups, want %d and %d", r.regroupings, len(r.currentGroups()), regroupings, groups)
	}
}

// seats counts those of the groups that have shards.
func (r *regrouped) seats() (seats, writes map[city.StationID]int) {
	seats, writes = map[city.StationID]int{}, map[city.StationID]int{}
	for id := range r.currentGroups() {
		writes[r.view.Groups[id].Members[0]]++
		for _, member := range r.view.Groups[id].Members {
			seats[member]++
		}
	}
	return seats, writes
}

func newRoadside(t *testing.T, mbit float64) *regrouped {
	c, ids := testCity(t, 96)
	return newRegrouped(t, c, ids, mbit)
}

func TestThereAreHubsOnlyWhileUplinksAreKnownToBeWide(t *testing.T) {
	r := newRoadside(t, 0)
	r.expect(10, 0, 96)
	r.uplink = func(city.StationID) float64 { return 100 }
	r.expect(10, 0, 96)

	isWide := func(id city.StationID) bool { return id%3 == 0 }
	r.uplink = func(id city.StationID) float64 { return map[bool]float64{true: 1000, false: 20}[isWide(id)] }
	r.expect(10, 1, leastHubs)
	seats, _ := r.seats()
	for id := range seats {
		if !isWide(id) {
			t.Errorf("station %d is narrow, and has a seat", id)
		}
	}

	r.uplink = func(city.StationID) float64 { return 20 }
	r.expect(10, 1, 96)
}

func TestThereAreMoreHubsForMoreReadingsAndNoneComeAndGoAtTheEdge(t *testing.T) {
	r := newRoadside(t, 1000)
	r.expect(10, 1, leastHubs)
	r.rate = func(city.ShardID) int { return 25_000 }
	r.expect(10, 1, 24)
	// Every few minutes the load is a fifth more or less, for long enough to count.
	r.rate = func(city.ShardID) int { return []int{29_000, 20_000}[r.now/(5*time.Minute)%2] + r.random.IntN(500) }
	r.expect(60, 0, 24)
	if r.reseats != 0 {
		t.Errorf("seats have moved %d times", r.reseats)
	}
}

func TestOnlyAHotSpotThatLastsIsEvenedOut(t *testing.T) {
	r := newRoadside(t, 1000)
	r.expect(10, 1, leastHubs)
	hub, calm := r.view.Homes.Of(0).Newest(), r.rate
	hot := slices.Clone(r.currentGroups()[hub])
	busy := func(shard city.ShardID) int {
		if slices.ContainsFunc(hot, func(s *site) bool { return s.id == shard }) {
			return 400_000 / len(hot)
		}
		return calm(shard)
	}
	for range 5 {
		r.rate = busy
		r.expect(1, 0, leastHubs)
		r.rate = calm
		r.expect(3, 0, leastHubs)
	}
	// A supplier sends each minute's readings within ten seconds.
	r.rate = func(shard city.ShardID) int {
		if r.now%time.Minute < 10*time.Second {
			return 6 * busy(shard)
		}
		return 0
	}
	r.expect(30, 1, leastHubs)
	if most := r.mostReadings(slices.Collect(maps.Values(r.currentGroups()))); most > hubReadings {
		t.Errorf("the busiest hub has %.0f readings a second", most)
	}
}

func TestADataCentresSeatsAndWritersEvenOutAsStationsComeAndGo(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{0, 0, 0.1, 0.1}, Shards: 64})
	if err != nil {
		t.Fatal(err)
	}
	r := newRegrouped(t, c, []city.StationID{0, 1, 2}, 0)
	for _, stations := range [][]city.StationID{{0, 1, 2, 3, 4, 5, 6, 7, 8}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 100}, {2, 7, 8, 100}, {7, 8, 100}} {
		r.stations, r.steadySince = stations, r.now
		r.expect(2, 1, len(stations))
		seats, writes := r.seats()
		for _, id := range stations {
			if seats[id] != city.GroupSize || writes[id] != 1 {
				t.Fatalf("of %v, the seats are %v and the writers %v", stations, seats, writes)
			}
		}
		r.expect(10, 0, len(stations))
		if r.reseats != 0 {
			t.Errorf("seats have moved %d more times", r.reseats)
		}
	}
}
