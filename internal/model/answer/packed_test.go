package answer

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func anyAnswer(random *rand.Rand) Answer {
	number := func() uint64 { return random.Uint64() >> random.IntN(130) }
	a := Answer{Query: number(), End: reading.Second(number()), Status: Status(random.IntN(Statuses))}
	if a.Complete() {
		a.Observed, a.Refused, a.SilentStations, a.MayGrow = Observed(uint32(number()%(million+1))), number(), int(number()%5000), number() == 0
	}
	switch a.Status {
	case OK:
		a.Count, a.Standing, a.Mean, a.Error = number(), number(), Mean(number()), float64(number())/3e19
		for range 1 + random.IntN(20)*random.IntN(2) {
			speed := reading.Speed(number())
			a.Values = append(a.Values, Value{speed, speed - reading.Speed(number()), speed + reading.Speed(number())})
		}
		for range random.IntN(3) {
			a.Above = append(a.Above, random.Float64())
		}
	case Empty:
		a.Count, a.Standing = number(), number()
		a.Flow.Fleet = Fleet{number(), number(), Mean(number()), Sampling{1 + uint32(number())/2, uint32(number()), reading.Speed(number())}}
	case Incomplete:
		a.Covered, a.Missing = random.Float64(), []city.StationID{0, city.StationID(number())}
	case Skipped:
		a.Shortage = ShortOfMemory
	}
	return a
}

// repack checks a batch's answers, and returns them with relative headers.
func repack(t *testing.T, batch []byte, want []Answer) (repacked []byte) {
	var p Packed
	for _, a := range want {
		var got Answer
		var err error
		last := p
		if batch, err = p.Next(batch); err != nil || p.Unpack(&got) != nil || !reflect.DeepEqual(got, a) {
			t.Fatalf("got %+v, %v\nwant %+v", got, err, a)
		}
		if short := (Packed{Figures: p.Figures[:len(p.Figures)-1]}); short.Unpack(&got) == nil {
			t.Fatalf("%+v is read without its last byte", a)
		}
		repacked = p.AppendAfter(repacked, &last)
	}
	if len(batch) > 0 {
		t.Fatalf("%d bytes are left", len(batch))
	}
	return repacked
}

func TestAnswersSurviveBothKindsOfHeader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	answers := make([]Answer, 5000)
	var batch []byte
	for i := range answers {
		answers[i] = anyAnswer(random)
		batch = answers[i].Append(batch)
	}
	repack(t, repack(t, batch, answers), answers)
}

func TestAnExactAnswerOfAStreetTakesFourteenBytes(t *testing.T) {
	answers := make([]Answer, 1000)
	var batch []byte
	for i := range answers {
		answers[i] = Answer{Query: 1<<50 + uint64(i), End: 1_800_000_000, Observed: 1, Count: 900, Standing: 300, Mean: 12_345, Values: []Value{{1200, 1200, 1200}, {1500, 1500, 1500}}}
		batch = answers[i].Append(batch)
	}
	if size := len(repack(t, batch, answers)) / len(answers); size != 14 {
		t.Errorf("it takes %d", size)
	}
}
