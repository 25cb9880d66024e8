//go:build linux

// Hardware gives review/cutoffs disks that lose power, and wrong clocks.
// It obeys one line at a time: "mount DIR", "off DIR", "on DIR DAMAGE" or "clock PID SECONDS".
package main

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/clock"
	"github.com/gridline/gridline/internal/lab/faults/drive"
)

func main() {
	drives := map[string]*drive.Drive{}
	damages := map[string]drive.Damage{"torn": drive.TearTails, "flipped": drive.FlipBits, "lacking": drive.LoseFiles}
	seed, _ := strconv.ParseUint(os.Args[1], 10, 64)
	random := rand.New(rand.NewPCG(seed, 0))
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var done string
		var err error
		switch words := strings.Fields(lines.Text()); words[0] {
		case "mount":
			drives[words[1]], err = drive.Mount(words[1])
		case "off":
			drives[words[1]].PowerOff()
		case "on":
			done, err = drives[words[1]].PowerOn(random, damages[words[2]])
		case "clock":
			pid, _ := strconv.Atoi(words[1])
			seconds, _ := strconv.Atoi(words[2])
			err = clock.Shift(pid, time.Duration(seconds)*time.Second)
		}
		if err != nil {
			fmt.Println("failed:", err)
		} else {
			fmt.Printf("ok %q\n", done)
		}
	}
}
