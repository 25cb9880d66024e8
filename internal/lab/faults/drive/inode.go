//go:build linux

package drive

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// An inode is a file as the kernel knows it. Its methods are those that package fs looks for.
type inode struct {
	fs.Inode
	drive *Drive
	file  *file
}

var _ interface {
	fs.NodeLookuper
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeReaddirer
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
	fs.NodeOpener
	fs.NodeReader
	fs.NodeWriter
	fs.NodeAllocater
	fs.NodeFsyncer
} = (*inode)(nil)

func (f *file) kind() uint32 {
	if f.entries != nil {
		return syscall.S_IFDIR
	}
	return syscall.S_IFREG
}

func (f *file) describe(a *fuse.Attr) {
	a.Mode = f.kind() | 0o700
	a.Size = uint64(len(f.data))
	a.Nlink = 1
}

func (n *inode) lock() (unlock func()) {
	n.drive.mu.Lock()
	return n.drive.mu.Unlock
}

// refusal says why the drive cannot be changed, or returns 0.
func (d *Drive) refusal(grows bool) syscall.Errno {
	switch {
	case d.off:
		return syscall.EIO
	case grows && d.malfunction.Full:
		return syscall.ENOSPC
	}
	return 0
}

func (n *inode) child(ctx context.Context, name string, out *fuse.EntryOut) *fs.Inode {
	f := n.file.entries[name]
	f.describe(&out.Attr)
	if known := n.GetChild(name); known != nil && known.Operations().(*inode).file == f {
		return known
	}
	return n.NewInode(ctx, &inode{drive: n.drive, file: f}, fs.StableAttr{Mode: f.kind()})
}

func (n *inode) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.lock()()
	if n.file.entries[name] == nil {
		return nil, syscall.ENOENT
	}
	return n.child(ctx, name, out), 0
}

func (n *inode) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	defer n.lock()()
	var list []fuse.DirEntry
	for _, name := range slices.Sorted(maps.Keys(n.file.entries)) {
		list = append(list, fuse.DirEntry{Name: name, Mode: n.file.entries[name].kind()})
	}
	return fs.NewListDirStream(list), 0
}

func (n *inode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	defer n.lock()()
	n.file.describe(&out.Attr)
	return 0
}

func (n *inode) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) (errno syscall.Errno) {
	defer n.lock()()
	if size, ok := in.GetSize(); ok {
		errno = n.change(change{at: int(size)})
	}
	n.file.describe(&out.Attr)
	return errno
}

func (n *inode) change(c change) syscall.Errno {
	errno := n.drive.refusal(c.at+len(c.data) > len(n.file.data))
	if errno == 0 {
		n.file.change(c)
	}
	return errno
}

func (n *inode) Create(ctx context.Context, name string, _, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, errno := n.add(ctx, name, &file{}, out)
	return child, nil, 0, errno
}

func (n *inode) Mkdir(ctx context.Context, name string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.add(ctx, name, newFolder(), out)
}

func (n *inode) add(ctx context.Context, name string, f *file, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	defer n.lock()()
	if errno := n.drive.refusal(true); errno != 0 {
		return nil, errno
	}
	n.file.entries[name] = f
	return n.child(ctx, name, out), 0
}

func (n *inode) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *inode) Unlink(_ context.Context, name string) syscall.Errno {
	defer n.lock()()
	return n.remove(name)
}

func (n *inode) remove(name string) syscall.Errno {
	if f := n.file.entries[name]; f != nil && len(f.entries) > 0 {
		return syscall.ENOTEMPTY
	}
	errno := n.drive.refusal(false)
	if errno == 0 {
		delete(n.file.entries, name)
	}
	return errno
}

func (n *inode) Rename(_ context.Context, name string, folder fs.InodeEmbedder, newName string, _ uint32) syscall.Errno {
	defer n.lock()()
	to := folder.(*inode)
	errno := to.remove(newName)
	if errno == 0 {
		to.file.entries[newName] = n.file.entries[name]
		delete(n.file.entries, name)
	}
	return errno
}

func (n *inode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (n *inode) Read(_ context.Context, _ fs.FileHandle, into []byte, at int64) (fuse.ReadResult, syscall.Errno) {
	defer n.lock()()
	data := n.file.data
	return fuse.ReadResultData(into[:copy(into, data[min(int(at), len(data)):])]), 0
}

func (n *inode) Write(_ context.Context, _ fs.FileHandle, data []byte, at int64) (uint32, syscall.Errno) {
	defer n.lock()()
	return uint32(len(data)), n.change(change{int(at), slices.Clone(data)})
}

func (n *inode) Allocate(_ context.Context, _ fs.FileHandle, at, size uint64, mode uint32) syscall.Errno {
	defer n.lock()()
	if mode != 0 {
		return syscall.EOPNOTSUPP
	}
	return n.change(change{at: max(int(at+size), len(n.file.data))})
}

// Fsync serves folders too. Nothing is durable before the sync's time is up.
func (n *inode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	d := n.drive
	defer n.lock()()
	for began := time.Now(); !d.off && time.Since(began) < d.malfunction.SyncTime; d.mu.Lock() {
		d.mu.Unlock()
		time.Sleep(5 * time.Millisecond)
	}
	switch {
	case d.off:
		return syscall.EIO
	case d.malfunction.FailSyncs:
		n.file.unsynced = nil
		return syscall.EIO
	}
	n.file.sync()
	return 0
}
