"""Adds stamps to a copy of the source: stamps.py ROOT. With STAMPS=DIR, each merger then logs the phases of its loop there.

A line has the second, the millisecond, the phase, and its wall and CPU time in microseconds.
"""

import re
import sys
from pathlib import Path

PACKAGE = """package stamp

import ("fmt"; "os"; "sync"; "syscall"; "time")

var file = sync.OnceValue(func() *os.File { f, _ := os.Create(fmt.Sprint(os.Getenv("STAMPS"), "/", os.Getpid())); return f })

func cpu() time.Duration { var r syscall.Rusage; syscall.Getrusage(0, &r); return time.Duration(r.Utime.Nano() + r.Stime.Nano()) }

func T(name string, least time.Duration) func() {
    t, c := time.Now(), cpu()
    return func() {
        if d := time.Since(t); d >= least {
            fmt.Fprintln(file(), t.Unix(), t.UnixMilli()%1000, name, d.Microseconds(), (cpu() - c).Microseconds())
        }
    }
}
"""
PHASES = {
    "engine.go": ["buildEarly", "buildLive", "workOnThePast", "count"],
    "open.go": ["stepLive", "catchUpOpen"],
    "receive.go": ["receiveLive", "receiveSpeculative"],
    "build/live.go": ["Build", "countAhead"],
    "pending/open.go": ["Search"],
    "speculative/precompute.go": ["Use"],
}

root = Path(sys.argv[1]) / "internal"
(root / "stamp").mkdir()
(root / "stamp/stamp.go").write_text(PACKAGE)
for name, phases in PHASES.items():
    path = root / "merger" / name
    text = path.read_text().replace("import (", 'import (\n\t"github.com/gridline/gridline/internal/stamp"', 1)
    for phase in phases:
        least = 0 if phase.startswith("receive") else 1_000_000
        text = re.sub(rf"(?m)^(func \(.*\) {phase}\(.*\{{)$", rf'\1\n\tdefer stamp.T("{phase}", {least})()', text)
    path.write_text(text)
