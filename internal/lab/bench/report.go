package bench

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/city"
)

// A Report is the outcome of a run. README.md says how each figure is measured.
// The figures come last in its JSON, so that they are what the end of a log shows.
type Report struct {
	Series       Series        `json:"by_second"`
	Machines     []Machine     `json:"machines"`
	PlanResponse *PlanResponse `json:"plan_response,omitempty"`
	Attack       *AttackResult `json:"attack,omitempty"`
	Outage       *Outage       `json:"outage,omitempty"`
	Upkeep       *Upkeep       `json:"upkeep,omitempty"`
	Tables       []Table       `json:"tables,omitempty"`

	Profile  Profile `json:"profile"`
	Cells    int     `json:"cells"`
	CommitMS int     `json:"commit_ms"`
	GraceMS  int     `json:"grace_ms"`
	LateS    int     `json:"late_s,omitempty"`
	Parts    int     `json:"parts"`
	StartMS  int64   `json:"start_ms"`

	Outcomes                 load.Outcomes   `json:"outcomes"`
	Resent                   uint64          `json:"resent"`
	Unsettled                uint64          `json:"unsettled"`
	IncompleteWindows        int             `json:"incomplete_windows"`
	GapWindows               int             `json:"gap_windows"`
	GatewayMoves             int             `json:"gateway_moves"`
	SendLag                  latency.Summary `json:"send_lag_ms"`
	FirstAnswerOfEverySecond latency.Summary `json:"first_answer_1s_refresh_ms"`

	Latency          latency.Summary  `json:"latency_ms"`
	FarLatency       latency.Summary  `json:"far_latency_ms"`
	WholeLatency     latency.Summary  `json:"whole_city_latency_ms"`
	AdaptedLatency   *latency.Summary `json:"adapted_latency_ms,omitempty"` // from adaptSeconds after the link was other than stated
	WaitingLatency   *latency.Summary `json:"waiting_latency_ms,omitempty"` // from the cut-off, for queries that wait for late readings
	RoadLatency      *latency.Summary `json:"road_latency_ms,omitempty"`    // for the roads of country
	RoadFirstAnswer  *latency.Summary `json:"road_first_answer_ms,omitempty"`
	RowLatency       *latency.Summary `json:"row_latency_ms,omitempty"` // from the end of their wait, for the rows of nation
	Ack              latency.Summary  `json:"ack_ms"`
	LongestHiddenMS  int64            `json:"longest_ack_to_counted_ms"` // of delayed readings
	FirstAnswer      latency.Summary  `json:"first_answer_ms"`
	SavedPerS        float64          `json:"saved_per_s"`
	UnsavedFraction  float64          `json:"unsaved_fraction"`
	CompleteFraction float64          `json:"complete_fraction"`
	Phases           []Phase          `json:"phases,omitempty"`
	Recoveries       []Recovery       `json:"recoveries,omitempty"`
	Bulk
	audit.Result
	RowsChecked int `json:"rows_checked,omitempty"` // of those that are checked

	Cores                  ByRole             `json:"cores"`
	BenchCores             float64            `json:"bench_cores"` // the senders and subscribers, with the making of the traffic
	MemoryMB               ByRole             `json:"memory_mb"`
	DiskBytesPerReading    float64            `json:"disk_bytes_per_reading"`
	StoredBytesPerReading  float64            `json:"stored_bytes_per_reading"`
	NetworkBytesPerReading float64            `json:"network_bytes_per_reading"`
	ZoneBytesPerReading    float64            `json:"zone_bytes_per_reading,omitempty"`
	ZoneBytesByKind        map[string]float64 `json:"zone_bytes_by_kind,omitempty"` // of message, for each reading
	StatedUplinkMbit       float64            `json:"stated_uplink_mbit"`           // in the city file; 0 if it has none
	BusiestUplinkMbit      float64            `json:"busiest_uplink_mbit"`          // the mean of the station that sent most

	MissingParts []int    `json:"missing_parts,omitempty"`
	Notes        []string `json:"notes,omitempty"`
	Void         bool     `json:"void"`
	VoidBecause  []string `json:"void_because,omitempty"`
}

// A Series has an entry for each second of the run.
type Series struct {
	P50       []latency.Millis `json:"latency_p50_ms"`
	P99       []latency.Millis `json:"latency_p99_ms"`
	Max       []latency.Millis `json:"latency_max_ms"`
	Saved     []uint64         `json:"saved"`
	Cores     []float64        `json:"cores"`
	PrivateMB []float64        `json:"private_mb"`
}

func newReport(combined *Record, c *city.City, machines []Machine, checked, rows audit.Result) *Report {
	checked.Merge(rows)
	sent := &combined.Sent
	seen := &combined.Answers
	r := &Report{
		Series: newSeries(combined, machines), Machines: machines, PlanResponse: combined.PlanResponse, Outage: combined.Outage,
		Profile: combined.Profile, Cells: c.Grid.Cells(), CommitMS: c.CommitMS, GraceMS: c.GraceMS, StatedUplinkMbit: c.UplinkMbit, Parts: combined.Part.Count, StartMS: combined.Start.Millis(),
		Outcomes: sent.Outcomes, Resent: sent.Resent, Unsettled: sent.Unsettled, Ack: sent.Acks.Summary(), SendLag: sent.Lag.Summary(),
		IncompleteWindows: seen.Incomplete, GapWindows: seen.Gaps, GatewayMoves: seen.Moves,
		Latency: seen.Latency.Summary(), FarLatency: seen.Far.Summary(), WholeLatency: seen.Whole.Summary(),
		FirstAnswer: seen.First.Summary(), FirstAnswerOfEverySecond: seen.FirstOfEverySecond.Summary(),
		SavedPerS:       math.Round(float64(sent.Outcomes.Saved) / float64(combined.Profile.Seconds)),
		UnsavedFraction: ratio(sent.Outcomes.Readings-sent.Outcomes.Saved, sent.Outcomes.Readings),
		Result:          checked, MissingParts: combined.Missing, Notes: combined.Notes, VoidBecause: combined.Void,
	}
	r.LateS, r.LongestHiddenMS = c.LateS, sent.LongestHiddenMS
	waiting := seen.Waiting.Summary()
	if waiting.Count > 0 {
		r.WaitingLatency = &waiting
	}
	roads := seen.Roads.Summary()
	r.Bulk, r.Recoveries = combined.Bulk, combined.Recoveries
	if r.Profile.Country {
		r.RoadLatency, r.RoadFirstAnswer = &roads, new(seen.FirstOfRoads.Summary())
	}
	if r.Profile.isNation() {
		r.RowLatency, r.Tables, r.RowsChecked = &roads, seen.Tables, rows.Checked
	}
	r.Upkeep = combined.Upkeep
	if r.Upkeep != nil {
		r.Upkeep.addLatencies(seen.BySecond)
	}
	windows := r.Latency.Count + waiting.Count + roads.Count
	r.CompleteFraction = ratio(windows-r.Latency.Endless-waiting.Endless-roads.Endless, windows)
	if r.SendLag.P99 > 100 {
		r.Notes = append(r.Notes, "the senders fell behind, which happens on a machine that is too busy")
	}
	r.Attack = combined.Attack
	if r.Attack != nil {
		r.Attack.addOthers(r.Profile, seen.BySecond)
	}
	if p := r.Profile; p.Untold || p.HalveAt > 0 {
		windows := latency.Histogram{}
		for _, h := range seen.BySecond[min(p.HalveAt+adaptSeconds, p.Seconds):] {
			windows.Merge(h)
		}
		r.AdaptedLatency = new(windows.Summary())
	}
	r.addCosts(combined.ZoneBytes)
	r.Phases = phasesOf(combined)
	r.checkValidity(unsavedWithRoom(combined))
	return r
}

// adaptSeconds is how long a cluster is given to adapt to a link that is narrower than it was told.
const adaptSeconds = 15

func ratio(part, total uint64) float64 { return float64(part) / float64(max(1, total)) }

func rounded(x float64) float64 { return math.Round(x*1000) / 1000 }

func (b ByRole) rounded() ByRole {
	return ByRole{rounded(b.Stations), rounded(b.Mergers), rounded(b.Coordinators), rounded(b.Gateways), rounded(b.Total)}
}

func newSeries(combined *Record, machines []Machine) Series {
	s := Series{Saved: combined.Sent.Saved}
	for second, h := range combined.Answers.BySecond {
		windows := h.Summary()
		cores := 0.0
		memory := 0.0
		for _, m := range machines {
			if second < min(len(m.CoresBySecond), len(m.PrivateBySecond)) {
				cores = cores + float64(m.CoresBySecond[second])
				memory = memory + float64(m.PrivateBySecond[second])
			}
		}
		s.P50 = append(s.P50, windows.P50)
		s.P99 = append(s.P99, windows.P99)
		s.Max = append(s.Max, windows.Max)
		s.Cores = append(s.Cores, rounded(cores))
		s.PrivateMB = append(s.PrivateMB, math.Round(memory))
	}
	return s
}

func (r *Report) addCosts(zoneBytes uint64) {
	var steady, written, stored, sent uint64
	byKind := map[string]uint64{}
	for _, n := range r.Series.Saved[r.Profile.steadyFrom():] {
		steady += n
	}
	for i := range r.Machines {
		m := &r.Machines[i]
		r.Cores.merge(m.Cores)
		r.BenchCores = rounded(r.BenchCores + m.BenchCores)
		r.MemoryMB.merge(m.MemoryMB)
		written = written + m.WrittenBytes
		stored = stored + m.StoredBytes
		sent = sent + m.SentBytes
		for kind, bytes := range m.ZoneBytes {
			byKind[kind] += bytes
		}
		m.Cores = m.Cores.rounded()
		m.MemoryMB = m.MemoryMB.rounded()
		m.BusiestStationCores, m.BusiestStationMbit = rounded(m.BusiestStationCores), rounded(m.BusiestStationMbit)
		r.BusiestUplinkMbit = max(r.BusiestUplinkMbit, m.BusiestStationMbit)
		m.BenchCores = rounded(m.BenchCores)
		m.OtherCores = rounded(m.OtherCores)
	}
	r.Cores = r.Cores.rounded()
	r.MemoryMB = r.MemoryMB.rounded()
	r.DiskBytesPerReading = rounded(ratio(written, steady))
	r.NetworkBytesPerReading = rounded(ratio(sent, steady))
	r.ZoneBytesPerReading = rounded(ratio(zoneBytes, steady))
	r.ZoneBytesByKind = map[string]float64{}
	for kind, bytes := range byKind {
		if each := rounded(ratio(bytes, steady)); each >= 0.01 {
			r.ZoneBytesByKind[kind] = each
		}
	}
	r.StoredBytesPerReading = rounded(ratio(stored, r.Outcomes.Saved))
	if r.Cores.Stations == 0 || r.Cores.Mergers == 0 {
		r.Notes = append(r.Notes, "the costs leave out nodes that no part could watch")
	}
}

// checkValidity decides whether the run is void, that is, whether its figures must not be used.
func (r *Report) checkValidity(unsaved float64) {
	voidIf := func(broken bool, format string, args ...any) {
		if broken {
			r.VoidBecause = append(r.VoidBecause, fmt.Sprintf(format, args...))
		}
	}
	voidIf(r.Wrong > 0, "%d checks failed", r.Wrong)
	voidIf(unsaved > r.Profile.unsavedLimit(), "%.3g%% of the readings were not saved, and the limit is %g%%",
		100*unsaved, 100*r.Profile.unsavedLimit())
	voidIf(r.Profile.Resends && r.Unsettled > 0, "%d copies of readings never got a final status", r.Unsettled)
	complete := int(r.Latency.Count - r.Latency.Endless)
	needed := complete
	if r.Profile.Checks > 0 || r.Profile.Used {
		needed = min(leastChecks, complete/2)
	}
	voidIf(r.Checked-r.RowsChecked < max(1, needed), "only %d answers could be checked exactly", r.Checked-r.RowsChecked)
	voidIf(r.Profile.isNation() && r.RowsChecked < sampledStreets/2, "only %d rows could be checked exactly", r.RowsChecked)
	r.Void = len(r.VoidBecause) > 0
}

// Err says why the run is void, if it is.
func (r *Report) Err() error {
	if r.Void {
		return fmt.Errorf("the run is void: %s", strings.Join(r.VoidBecause, "; "))
	}
	return nil
}

// Print writes the report as a table for people.
func (r *Report) Print(w io.Writer) {
	t := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprint(t, "\n\tp50\tp99\tmax\tof\n")
	waits := func(name string, s latency.Summary) {
		fmt.Fprintf(t, "%s\t%v\t%v\t%v\t%d\n", name, s.P50, s.P99, s.Max, s.Count)
	}
	waits("window's end to answer", r.Latency)
	if r.Profile.Roadside {
		waits("  far from the district", r.FarLatency)
	} else if r.Profile.Surge {
		waits("  far from the stadium", r.FarLatency)
	}
	if r.WholeLatency.Count > 0 {
		waits("  over the whole city", r.WholeLatency)
	}
	if r.AdaptedLatency != nil {
		waits(fmt.Sprintf("  from second %d", r.Profile.HalveAt+adaptSeconds), *r.AdaptedLatency)
	}
	if r.Upkeep != nil {
		waits("  while machines restart", r.Upkeep.Restarts)
		waits("  while a zone is dark", r.Upkeep.Dark)
	}
	if r.RowLatency != nil {
		waits("wait's end to a segment's row", *r.RowLatency)
	}
	if r.WaitingLatency != nil {
		waits("later cut-off to answer", *r.WaitingLatency)
	}
	if r.RoadLatency != nil {
		waits("the same for roads", *r.RoadLatency)
		waits("a new road's first answer", *r.RoadFirstAnswer)
	}
	waits("acknowledgement", r.Ack)
	waits("first answer", r.FirstAnswer)
	waits("  refresh 1 s, window to 60 s", r.FirstAnswerOfEverySecond)
	waits("senders' own lag", r.SendLag)

	fmt.Fprint(t, "\n\tstations\tmergers\tcoordinators\tgateways\ttotal\n")
	costs := func(name string, digits int, b ByRole) {
		fmt.Fprintf(t, "%s\t%.[2]*[3]f\t%.[2]*[4]f\t%.[2]*[5]f\t%.[2]*[6]f\t%.[2]*[7]f\n", name, digits, b.Stations, b.Mergers, b.Coordinators, b.Gateways, b.Total)
	}
	costs("cores", 2, r.Cores)
	costs("memory, MB", 0, r.MemoryMB)
	t.Flush()
	if r.LateS > 0 {
		fmt.Fprintf(w, "\nA delayed reading counted at most %d ms after its acknowledgement.\n", r.LongestHiddenMS)
	}

	fmt.Fprintf(w, "\nReadings:  %.0f saved a second, %.4g%% unsaved, %d resent, %d never settled\n", r.SavedPerS, 100*r.UnsavedFraction, r.Resent, r.Unsettled)
	fmt.Fprintf(w, "Bytes:     %.1f written, %.1f stored and %.1f sent between nodes, for each reading\n",
		r.DiskBytesPerReading, r.StoredBytesPerReading, r.NetworkBytesPerReading)
	fmt.Fprintf(w, "Uplinks:   the busiest carried %.1f Mbit/s; the city file states %g\n", r.BusiestUplinkMbit, r.StatedUplinkMbit)
	fmt.Fprintf(w, "Windows:   %.6g%% complete, %d incomplete, %d in gaps\n", 100*r.CompleteFraction, r.IncompleteWindows, r.GapWindows)
	fmt.Fprintf(w, "Checked:   %d answers exactly, %d wrong; the worst rank error was %.3f of its bound\n", r.Checked, r.Wrong, r.WorstErrorOverBound)
	if r.Profile.Country {
		r.Bulk.print(w, r.Profile)
	}
	if r.Profile.isNation() {
		fmt.Fprintf(w, "Network:   put in %.1f s; %d of the checked answers are its rows\n", r.RegisterS, r.RowsChecked)
		fmt.Fprintf(w, "Zones:     %.1f bytes crossed between them for each reading: %v\n", r.ZoneBytesPerReading, r.ZoneBytesByKind)
	}
	for _, table := range r.Tables {
		table.print(w)
	}
	if r.Upkeep != nil {
		r.Upkeep.print(w)
	}
	for _, recovery := range r.Recoveries {
		recovery.print(w)
	}
	for _, phase := range r.Phases {
		phase.print(w)
	}
	if r.PlanResponse != nil {
		r.PlanResponse.print(w)
	}
	if r.Outage != nil {
		r.Outage.print(w)
	}
	if r.Attack != nil {
		r.Attack.print(w)
	}
	if len(r.Machines) == 1 {
		m := r.Machines[0]
		fmt.Fprintf(w, "Machine:   %d cores, of which the benchmark took %.1f and other work %.1f\n", m.CPUs, m.BenchCores, m.OtherCores)
	}
	for _, f := range r.Examples {
		fmt.Fprintln(w, "Wrong:    ", f)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(w, "Note:     ", note)
	}
}
