package main

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

// A progressBar shows on standard error how far some long work is. Off a terminal it prints a line now and then. Short work shows nothing.
type progressBar struct {
	label    string
	terminal bool

	mu          sync.Mutex
	began, next time.Time
	drawn       bool
}

func newProgressBar(label string) *progressBar {
	now := time.Now()
	return &progressBar{label: label, terminal: isTerminal(os.Stderr), began: now, next: now.Add(time.Second)}
}

// show takes the share that is done. It is safe for concurrent use.
func (b *progressBar) show(share float64) {
	const width, redraw, reprint = 30, 100 * time.Millisecond, 5 * time.Second
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Before(b.next) {
		return
	}
	share = min(max(share, 0), 1)
	text := fmt.Sprintf("%d%%", int(100*share))
	if share >= 0.01 {
		text += fmt.Sprintf(", %v left", time.Duration(float64(now.Sub(b.began))*(1/share-1)).Round(time.Second))
	}
	if !b.terminal {
		fmt.Fprintf(os.Stderr, "%s: %s ...\n", b.label, text)
		b.next = now.Add(reprint)
		return
	}
	fmt.Fprintf(os.Stderr, "\r%s [%-*s] %s\x1b[K", b.label, width, strings.Repeat("#", int(share*width)), text)
	b.next, b.drawn = now.Add(redraw), true
}

// end takes the bar off the screen.
func (b *progressBar) end() {
	if b.drawn {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
