package quorum

import "testing"

func TestWhichLogsAreOfAnotherCluster(t *testing.T) {
	at := func(index uint64, f Founding) Status {
		return Status{Generation: 3, Log: Log{Last: Position{FirstTerm(3), index}, Founding: f}}
	}
	own := at(10, Founding{"own", true})
	for name, c := range map[string]struct {
		other Status
		want  bool
	}{
		"an empty disk":                         {Status{}, false},
		"a copy from before the cluster":        {at(5, Founding{}), false},
		"a founding that was never committed":   {at(5, Founding{"lost", false}), false},
		"one that has not heard of the commit":  {at(12, Founding{"own", false}), false},
		"another cluster, however far behind":   {at(5, Founding{"other", true}), true},
		"a log that went on without a founding": {at(12, Founding{}), true},
	} {
		if unrelated(&own, &c.other) != c.want || unrelated(&c.other, &own) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestAnEmptyMemberDoesNotChooseBetweenTwoClusters(t *testing.T) {
	names := threeAndFive[0]
	m := NewMember("a", flagsOf(names), election)
	m.Opened(0, 1, Log{}, 0)
	for _, name := range names[1:] {
		m.Hear(name, Status{Name: name, Run: 2, Waiting: true, Log: Log{Last: Position{1, 1}, Founding: Founding{name, true}}})
	}
	if step := m.Next(election, false, false); step.Action != Wait {
		t.Errorf("it takes the step %+v", step)
	}
}
