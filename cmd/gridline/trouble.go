package main

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
)

const troubleInterval = 2 * time.Second

// reportTrouble tells the person who started a cluster which nodes are down and what is being done about it, until ctx ends.
func reportTrouble(ctx context.Context, running *cluster.Cluster, out io.Writer) error {
	options, err := running.Manifest().Options()
	if err != nil {
		return err
	}
	apiClient, err := client.New(options)
	if err != nil {
		return err
	}
	defer apiClient.Close()
	t := troubleLog{out: out, stopped: map[string]bool{}}
	for {
		select {
		case <-time.After(troubleInterval):
		case <-ctx.Done():
			return nil
		}
		t.reportStops(running)
		call, cancel := context.WithTimeout(ctx, 2*troubleInterval)
		s, err := apiClient.Status(call)
		cancel()
		switch {
		case err != nil:
		case s.Leader == "":
			t.reportNotes(append(coordinatorNotes(&s), note{"the cluster", noLeader}))
		default:
			t.reportNotes(repairNotes(&s))
		}
	}
}

// A troubleLog prints each piece of news once.
type troubleLog struct {
	out     io.Writer
	stopped map[string]bool
	said    map[string]string // the last text about each subject, without its numbers, which count down
}

var numbers = regexp.MustCompile(`\d+`)

func (t *troubleLog) print(subject, sentence string) {
	fmt.Fprintf(t.out, "%s %s: %s\n", time.Now().Format(time.TimeOnly), subject, sentence)
}

func (t *troubleLog) reportStops(running *cluster.Cluster) {
	for _, n := range running.Nodes() {
		if !running.Running(n.Name) && !t.stopped[n.Name] {
			t.stopped[n.Name] = true
			t.print(n.Name, fmt.Sprintf("It has stopped. Its argv in %s starts it again. Its last output: %s", cluster.ManifestFile, running.ExitReason(n.Name)))
		}
	}
}

func (t *troubleLog) reportNotes(notes []note) {
	current := map[string]string{}
	for _, n := range notes {
		current[n.subject] = numbers.ReplaceAllString(n.sentence, "")
		if current[n.subject] != t.said[n.subject] {
			t.print(n.subject, n.sentence)
		}
	}
	if len(current) == 0 && len(t.said) > 0 {
		t.print("the cluster", "Every node is up again.")
	}
	t.said = current
}
