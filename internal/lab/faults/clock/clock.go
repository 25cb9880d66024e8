//go:build linux

// Package clock sets the wall clock of one Go process wrong.
//
// Linux has a time namespace, but it leaves the wall clock alone. A process reads the time by calling
// clock_gettime in its vDSO, a small library that the kernel maps into it. Writing there, as a debugger
// would, gives that process a private copy. So it gets a few instructions that ask the kernel and add an offset,
// and the Go runtime's pointer to the function is turned to those. The function itself stays, since a thread may be in it.
// All of the process is fooled, etcd and TLS too, and its program needs no switch.
package clock

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

// Available says whether Shift can work on this machine's processor.
const Available = runtime.GOARCH == "amd64"

// detour is a clock_gettime that adds some seconds to the wall clock, and nothing to the others.
func detour(seconds int32) []byte {
	code := []byte{
		0xb8, 228, 0, 0, 0, // mov eax, SYS_clock_gettime
		0x0f, 0x05, // syscall
		0x85, 0xff, // test edi, edi: CLOCK_REALTIME is 0
		0x75, 7, // jnz over the next
		0x48, 0x81, 0x06, // add qword [rsi], seconds
	}
	return append(binary.LittleEndian.AppendUint32(code, uint32(seconds)), 0xc3) // ret
}

// Shift puts a process's wall clock some whole seconds from the true time. To be shifted again, it must be stopped meanwhile.
func Shift(pid int, by time.Duration) error {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	start, end, err := findVDSO(pid)
	if err != nil {
		return err
	}
	image := make([]byte, end-start)
	if _, err := memory.ReadAt(image, start); err != nil {
		return err
	}
	entry, err := findClockGettime(image)
	if err != nil {
		return err
	}
	// The library ends in section headers and padding, of which a running process needs neither.
	code := detour(int32(by.Seconds()))
	spare := int64(len(image) - len(code))
	if _, err := memory.WriteAt(code, start+spare); err != nil {
		return err
	}
	pointer, err := findPointer(pid, memory, start+entry, start+spare)
	if err != nil {
		return err
	}
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(start+spare)), pointer)
	return err
}

// findPointer returns the address of the runtime's variable that has one of some values. A program may lack its symbols.
func findPointer(pid int, memory *os.File, values ...int64) (address int64, err error) {
	program, err := elf.Open(fmt.Sprintf("/proc/%d/exe", pid))
	if err != nil {
		return 0, err
	}
	defer program.Close()
	section := program.Section(".noptrbss")
	if section == nil || program.Type != elf.ET_EXEC {
		return 0, errors.New("the process is no Go program at a fixed address")
	}
	variables := make([]byte, section.Size)
	if _, err := memory.ReadAt(variables, int64(section.Addr)); err != nil {
		return 0, err
	}
	for _, value := range values {
		if at := bytes.Index(variables, binary.LittleEndian.AppendUint64(nil, uint64(value))); at >= 0 {
			return int64(section.Addr) + int64(at), nil
		}
	}
	return 0, errors.New("the process does not call the vDSO's clock_gettime")
}

func findVDSO(pid int) (start, end int64, err error) {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	if err != nil {
		return 0, 0, err
	}
	for line := range strings.Lines(string(maps)) {
		if strings.Contains(line, "[vdso]") {
			_, err = fmt.Sscanf(line, "%x-%x", &start, &end)
			return start, end, err
		}
	}
	return 0, 0, errors.New("the process has no vDSO")
}

func findClockGettime(image []byte) (offset int64, err error) {
	library, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return 0, err
	}
	symbols, err := library.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	if i < 0 {
		return 0, errors.Join(errors.New("the vDSO has no clock_gettime"), err)
	}
	return int64(symbols[i].Value), nil
}
