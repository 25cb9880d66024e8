//go:build linux

package network

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "link0"
	mtu        = 9000
)

// A host is a network namespace and the device that leads out of it.
type host struct {
	name      string
	address   netip.Addr
	namespace *os.File
	device    *os.File
	delayed   atomic.Int32 // packets

	bottleneck atomic.Pointer[bottleneck]
}

func newHost(name string, address netip.Addr) (*host, error) {
	h := &host{name: name, address: address}
	made := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends here and no other goroutine lands in the namespace
		made <- h.build()
	}()
	if err := <-made; err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *host) build() (err error) {
	if h.name != Outside {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("unshare", err)
		}
	}
	if h.namespace, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return err
	}
	if h.device, err = openDevice(); err != nil {
		return fmt.Errorf("/dev/net/tun: %w", err)
	}
	// The loopback device gives up all of 127.0.0.0/8 but its own address, and the kernel is told that the rest may be routed.
	return cmp.Or(
		os.WriteFile("/proc/sys/net/ipv4/conf/all/route_localnet", []byte("1"), 0),
		configure("lo", netip.AddrFrom4([4]byte{127, 0, 0, 1}), []byte{255, 255, 255, 255}),
		configure(deviceName, h.address, []byte{255, 255, 0, 0}))
}

func openDevice() (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq(deviceName)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), deviceName), nil
}

func configure(device string, address netip.Addr, mask []byte) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	set := func(what uint, fill func(*unix.Ifreq)) error {
		request, _ := unix.NewIfreq(device)
		fill(request)
		return os.NewSyscallError("configuring "+device, unix.IoctlIfreq(socket, what, request))
	}
	return cmp.Or(
		set(unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(mtu) }),
		set(unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }),
		set(unix.SIOCSIFADDR, func(r *unix.Ifreq) { r.SetInet4Addr(address.AsSlice()) }),
		set(unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { r.SetInet4Addr(mask) }))
}

func (h *host) enter() error {
	return os.NewSyscallError("setns", unix.Setns(int(h.namespace.Fd()), unix.CLONE_NEWNET))
}

func (h *host) close() {
	h.device.Close()
	h.namespace.Close()
}
