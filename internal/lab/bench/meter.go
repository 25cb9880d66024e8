package bench

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// ByRole is a figure for all the nodes of each role.
type ByRole struct {
	Stations     float64 `json:"stations"`
	Mergers      float64 `json:"mergers"`
	Coordinators float64 `json:"coordinators"`
	Gateways     float64 `json:"gateways"`
	Total        float64 `json:"total"`
}

func (b *ByRole) add(role view.Role, amount float64) {
	b.Total += amount
	*map[view.Role]*float64{view.Station: &b.Stations, view.Merger: &b.Mergers, view.Coordinator: &b.Coordinators, view.Gateway: &b.Gateways}[role] += amount
}

func (b *ByRole) merge(o ByRole) {
	*b = ByRole{b.Stations + o.Stations, b.Mergers + o.Mergers, b.Coordinators + o.Coordinators, b.Gateways + o.Gateways, b.Total + o.Total}
}

// A Machine is what one machine's nodes cost over the steady part of a run, as the operating system measures it.
type Machine struct {
	Name     string `json:"name"`
	CPUs     int    `json:"cpus"`
	Nodes    int    `json:"nodes"`
	Cores    ByRole `json:"cores"`
	MemoryMB ByRole `json:"memory_mb"` // PSS, when it was greatest

	BusiestStationCores float64 `json:"busiest_station_cores"`
	BusiestStationMbit  float64 `json:"busiest_station_mbit"` // the most that one has sent to other nodes, on average
	BenchCores          float64 `json:"bench_cores"`          // the senders and subscribers
	OtherCores          float64 `json:"other_cores"`          // the kernel's own work, other programs, and time stolen by a hypervisor

	// WrittenBytes is the lesser of two figures that can each be too high: what the kernel charges the nodes,
	// which is whole large pages however little of them changes, and what their disks took, from anybody.
	WrittenBytes uint64            `json:"written_bytes"`
	SentBytes    uint64            `json:"sent_bytes"`
	ZoneBytes    map[string]uint64 `json:"zone_bytes,omitempty"` // of those, by kind, the messages to other zones
	StoredBytes  uint64            `json:"stored_bytes"`         // in the nodes' folders at the end

	CoresBySecond   []float32 `json:"-" cbor:"CoresBySecond"`
	PrivateBySecond []float32 `json:"-" cbor:"PrivateBySecond"` // MB of private memory, which is cheap enough to read each second
}

// A meter watches the processes of some nodes, which may die and start again.
type meter struct {
	nodes map[string]cluster.Node // by command line
	token string
	http  *http.Client
	proc  procfs.FS
	disks map[string]bool

	mu        sync.Mutex
	processes []*process
	seen      map[int]*process // by process id; nil for one that is no node
}

// A process is one run of a node. Its counters start at 0, and keep their last values when it dies.
type process struct {
	procfs.Proc
	node        cluster.Node
	dead        bool
	now, before counters // before the steady part
}

type counters struct {
	cpu           float64 // seconds
	written, sent uint64
	zoneBytes     map[string]uint64 // by kind; it is replaced, and never changed
}

func newMeter(nodes []cluster.Node, options client.Options) *meter {
	m := &meter{nodes: map[string]cluster.Node{}, token: options.Token, disks: map[string]bool{}, seen: map[int]*process{}}
	m.http = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{TLSClientConfig: options.TLS, DisableKeepAlives: true}}
	var err error
	if m.proc, err = procfs.NewDefaultFS(); err == nil {
		for _, n := range nodes {
			m.nodes[strings.Join(n.Argv, " ")] = n
			m.disks[diskOf(n.DataDir)] = true
		}
	}
	return m
}

// run measures until the run's end. It returns nil if there is no /proc to read.
func (m *meter) run(ctx context.Context, start reading.Second, p Profile) *Machine {
	if m.proc == (procfs.FS{}) {
		return nil
	}
	// Figures are read at a time of the second when no answers are on their way, and the expensive ones seldom.
	const phase, expensiveEvery = 50 * time.Millisecond, 30
	machine := &Machine{CPUs: runtime.NumCPU(), Nodes: len(m.nodes), ZoneBytes: map[string]uint64{}}
	machine.Name, _ = os.Hostname()
	var began, last machineCounters
	for second := 0; second <= p.Seconds; second++ {
		if !load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(second)).Millis()).Add(phase)) {
			return nil
		}
		now := m.readCounters()
		if second > 0 {
			machine.CoresBySecond = append(machine.CoresBySecond, float32((now.nodes-last.nodes)/now.at.Sub(last.at).Seconds()))
			machine.PrivateBySecond = append(machine.PrivateBySecond, float32(now.privateMB))
		}
		last = now
		if steadyFor := second - p.steadyFrom(); steadyFor == 0 {
			m.scrape(ctx, "")
			m.beginSteady()
			began = now
		} else if steadyFor > 0 && steadyFor%expensiveEvery == 0 || second == p.Seconds {
			m.scrape(ctx, "")
			if memory := m.memory(); memory.Total > machine.MemoryMB.Total {
				machine.MemoryMB = memory
			}
		}
	}
	m.sumUp(machine, began, last)
	return machine
}

// A machineCounters holds counters since the machine started, in CPU seconds unless it says otherwise.
type machineCounters struct {
	at                   time.Time
	nodes, self, machine float64
	privateMB            float64
	disks                uint64 // bytes written
}

// readCounters reads the cheap counters.
func (m *meter) readCounters() machineCounters {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.find()
	now := machineCounters{at: time.Now(), disks: writtenTo(m.disks)}
	for _, p := range m.processes {
		if !p.dead {
			now.privateMB += p.read()
		}
		now.nodes += p.now.cpu
	}
	if self, err := m.proc.Self(); err == nil {
		stat, _ := self.Stat()
		now.self = stat.CPUTime()
	}
	if stat, err := m.proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		now.machine = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	return now
}

// find looks for nodes among the processes that are new, whoever started them.
func (m *meter) find() {
	all, _ := m.proc.AllProcs()
	alive := make(map[int]*process, len(all))
	for _, proc := range all {
		p, seen := m.seen[proc.PID]
		if !seen {
			argv, _ := proc.CmdLine()
			if n, ours := m.nodes[strings.Join(argv, " ")]; ours {
				p = &process{Proc: proc, node: n}
				m.processes = append(m.processes, p)
			} else if len(argv) > 0 && strings.Contains(argv[0], "gridline") {
				continue // it may be a launcher's child that has yet to become the node
			}
		}
		alive[proc.PID] = p
	}
	m.seen = alive
}

// read updates a process's cheap counters, and returns its private memory in MB.
func (p *process) read() float64 {
	stat, err := p.Stat()
	p.dead = err != nil
	if p.dead {
		return 0
	}
	p.now.cpu = stat.CPUTime()
	if io, err := p.IO(); err == nil {
		p.now.written = max(p.now.written, io.WriteBytes)
	}
	pages, _ := p.Statm()
	return float64((pages.Resident-pages.Shared)*uint64(os.Getpagesize())) / 1e6
}

func (p *process) isFrozen() bool {
	stat, _ := p.Stat()
	return stat.State == "T"
}

func (m *meter) living() (living []*process) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.processes {
		if !p.dead {
			living = append(living, p)
		}
	}
	return living
}

// scrape asks one node, or all if name is empty, how much it has sent to others.
func (m *meter) scrape(ctx context.Context, name string) {
	var scraping sync.WaitGroup
	turns := make(chan struct{}, 4)
	for _, p := range m.living() {
		if name != "" && p.node.Name != name || p.isFrozen() {
			continue
		}
		turns <- struct{}{}
		scraping.Go(func() {
			defer func() { <-turns }()
			sent, zoneBytes := m.sentBytes(ctx, p.node)
			m.mu.Lock()
			defer m.mu.Unlock()
			if sent >= p.now.sent {
				p.now.sent, p.now.zoneBytes = sent, zoneBytes
			}
		})
	}
	scraping.Wait()
}

func (m *meter) sentBytes(ctx context.Context, n cluster.Node) (all uint64, zoneBytes map[string]uint64) {
	response, err := get(ctx, m.http, n.HTTP+"/metrics", m.token)
	if err != nil {
		return 0, nil
	}
	defer response.Close()
	zoneBytes = map[string]uint64{}
	for lines := bufio.NewScanner(response); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		value, _ := strconv.ParseFloat(text, 64)
		if kind, found := strings.CutPrefix(name, `gridline_zone_bytes_total{kind="`); found {
			zoneBytes[strings.TrimSuffix(kind, `"}`)] = uint64(value)
		} else if name == "gridline_sent_bytes_total" {
			all = uint64(value)
		}
	}
	return all, zoneBytes
}

func (m *meter) beginSteady() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.processes {
		p.before = p.now
	}
}

func (m *meter) memory() (mb ByRole) {
	for _, p := range m.living() {
		if maps, err := p.ProcSMapsRollup(); err == nil {
			mb.add(p.node.Role, float64(maps.Pss)/1e6)
		}
	}
	return mb
}

func (m *meter) sumUp(machine *Machine, began, ended machineCounters) {
	m.mu.Lock()
	defer m.mu.Unlock()
	seconds := ended.at.Sub(began.at).Seconds()
	for _, p := range m.processes {
		cores := (p.now.cpu - p.before.cpu) / seconds
		machine.Cores.add(p.node.Role, cores)
		if p.node.Role == view.Station {
			machine.BusiestStationCores = max(machine.BusiestStationCores, cores)
			machine.BusiestStationMbit = max(machine.BusiestStationMbit, float64(p.now.sent-p.before.sent)*8/1e6/seconds)
		}
		machine.WrittenBytes += p.now.written - p.before.written
		machine.SentBytes += p.now.sent - p.before.sent
		for kind, bytes := range p.now.zoneBytes {
			machine.ZoneBytes[kind] += bytes - p.before.zoneBytes[kind]
		}
	}
	if taken := ended.disks - began.disks; taken > 0 {
		machine.WrittenBytes = min(machine.WrittenBytes, taken)
	}
	machine.BenchCores = (ended.self - began.self) / seconds
	machine.OtherCores = max(0, (ended.machine-began.machine)/seconds-machine.BenchCores-machine.Cores.Total)
	for _, n := range m.nodes {
		machine.StoredBytes += sizeOf(n.DataDir)
	}
}
