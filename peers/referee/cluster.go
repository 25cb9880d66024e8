package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/lab/bench"
	"github.com/gridline/gridline/internal/load"
)

// A cluster is Kafka's and Flink's processes. They end with the context that they were started with.
type cluster struct {
	*Options
	dir    string
	fail   func(error)
	beside *sync.WaitGroup

	mu        sync.Mutex
	processes []*process
}

type process struct {
	name string
	pid  int
	kill func()
	// CPU seconds, when it was last seen alive: in all, and in Java's compiler.
	cpu, compiling float64
}

func (c *cluster) start(ctx context.Context, names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		log, err := os.OpenFile(filepath.Join(c.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			c.fail(err)
			return
		}
		defer log.Close()
		living, kill := context.WithCancel(ctx)
		command := exec.CommandContext(living, c.Node, name)
		command.Env = append(os.Environ(), "PEER_DIR="+c.dir, fmt.Sprint("PEER_PORT=", c.Port))
		command.Stdout, command.Stderr = log, log
		if err := command.Start(); err != nil {
			kill()
			c.fail(err)
			return
		}
		c.processes = append(c.processes, &process{name: name, pid: command.Process.Pid, kill: kill})
		c.beside.Go(func() {
			if err := command.Wait(); living.Err() == nil {
				c.fail(fmt.Errorf("%s ended (%v); --keep keeps its log", name, err))
			}
		})
	}
}

// crash kills a process with SIGKILL at some time, and later starts it again.
func (c *cluster) crash(ctx context.Context, name string, at time.Time) {
	load.SleepUntil(ctx, at)
	c.mu.Lock()
	for _, p := range c.processes {
		if p.name == name {
			p.kill()
		}
	}
	c.mu.Unlock()
	if load.SleepUntil(ctx, at.Add(bench.KillOutage)) {
		c.start(ctx, name)
	}
}

func (c *cluster) brokers() kgo.Opt {
	address := func(i int) string { return fmt.Sprint("127.0.0.1:", c.Port+i) }
	return kgo.SeedBrokers(address(0), address(1), address(2))
}

// createTopics tries until all three brokers are up.
func (c *cluster) createTopics(ctx context.Context) error {
	client, err := kgo.NewClient(c.brokers())
	if err != nil {
		return err
	}
	defer client.Close()
	for name, partitions := range map[string]int{"readings": c.Partitions, "answers": 1} {
		request := kmsg.NewPtrCreateTopicsRequest()
		request.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: name, NumPartitions: int32(partitions), ReplicationFactor: 3}}
		await(ctx, func() bool {
			response, err := request.RequestWith(ctx, client)
			return err == nil && (response.Topics[0].ErrorCode == 0 || response.Topics[0].ErrorCode == kerr.TopicAlreadyExists.Code)
		})
	}
	return context.Cause(ctx)
}

// byRole adds a figure up for each kind of process, and for all as "total".
func (c *cluster) byRole(figure func(*process, procfs.Proc) float64) map[string]float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	sums := map[string]float64{}
	for _, p := range c.processes {
		role, _, _ := strings.Cut(p.name, "-")
		proc, err := procfs.NewProc(p.pid)
		if err != nil {
			proc.PID = -1 // it was killed, and every reading of it fails
		}
		amount := figure(p, proc)
		sums[role] += amount
		sums["total"] += amount
	}
	return sums
}

func cpuSeconds(p *process, proc procfs.Proc) float64 {
	if stat, err := proc.Stat(); err == nil {
		p.cpu = stat.CPUTime()
	}
	return p.cpu
}

func compilerSeconds(p *process, proc procfs.Proc) float64 {
	threads, err := procfs.AllThreads(proc.PID)
	if err == nil {
		p.compiling = 0
	}
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && strings.Contains(stat.Comm, "CompilerThre") {
			p.compiling += stat.CPUTime()
		}
	}
	return p.compiling
}

func pssMB(_ *process, proc procfs.Proc) float64 {
	maps, _ := proc.ProcSMapsRollup()
	return float64(maps.Pss / 1e6)
}
