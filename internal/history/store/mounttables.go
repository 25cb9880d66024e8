package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// mountTables are the paths of two files in the format of fstab: what a machine should have mounted, and what it has.
type mountTables struct{ expected, present string }

var systemMounts = mountTables{"/etc/fstab", "/proc/self/mounts"}

// absentMountOf returns a mount point at or above a path that should be mounted and is not. Without both tables it finds none.
func (t mountTables) absentMountOf(path string) string {
	expected, _ := mountPoints(t.expected)
	path = resolved(path) + "/"
	for _, point := range expected {
		if strings.HasPrefix(path, point+"/") { // never the root
			if present, err := mountPoints(t.present); err == nil && !slices.Contains(present, point) {
				return point
			}
		}
	}
	return ""
}

var unescapePoint = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`).Replace

func mountPoints(table string) (points []string, _ error) {
	text, err := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(unescapePoint(fields[1])))
		}
	}
	return points, err
}

// resolved returns an absolute path without links. Its last parts need not exist.
func resolved(path string) string {
	path, _ = filepath.Abs(path)
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}
