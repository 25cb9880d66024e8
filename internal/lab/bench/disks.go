package bench

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// diskOf names the file in which Linux counts the work of a folder's block device.
func diskOf(dir string) string {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return ""
	}
	return fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev)))
}

// writtenTo is how many bytes some disks have taken, or 0 if that is not known of every one.
func writtenTo(disks map[string]bool) (bytes uint64) {
	const sectorsWritten, sectorSize = 6, 512
	for disk := range disks {
		text, _ := os.ReadFile(disk)
		fields := strings.Fields(string(text))
		if len(fields) <= sectorsWritten {
			return 0
		}
		sectors, _ := strconv.ParseUint(fields[sectorsWritten], 10, 64)
		bytes += sectors * sectorSize
	}
	return bytes
}

func sizeOf(dir string) (bytes uint64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += uint64(info.Size())
			}
		}
		return nil
	})
	return bytes
}
