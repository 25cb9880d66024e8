package cgroup

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// Memory returns how many bytes this process's control groups may use, which is math.MaxInt if they have no limit.
func Memory() int { return memory(os.DirFS("/")) }

func memory(root fs.FS) int {
	least := math.MaxInt
	for dir := ownCgroup(root, "memory"); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
		for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			text, _ := fs.ReadFile(root, path.Join(dir, name))
			if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
				least = min(least, limit)
			}
		}
	}
	return least
}
