package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	serveBucket(t, func(*http.Request) {})
	ctx := t.Context()
	for _, location := range []string{filepath.Join(t.TempDir(), "not", "yet"), "s3://traffic/some/prefix", "s3://traffic"} {
		s, err := Open(location)
		check(t, err)
		if entries, err := s.List(ctx, "c"); len(entries) > 0 || err != nil {
			t.Errorf("%s begins with %v, %v", location, entries, err)
		}
		for _, name := range []string{"c/day=2/b", "c/day=2/a", "c/day=1/a", "cc/a"} {
			check(t, s.Write(ctx, name, []byte(name)))
		}
		if days, err := s.List(ctx, "c"); err != nil || len(days) != 2 || days[0].Name != "day=1" {
			t.Errorf("%s has the folders %v, %v", location, days, err)
		}
		if files, err := s.List(ctx, "c/day=2"); err != nil || len(files) != 2 || files[1].Name != "b" || files[1].Size != 9 || files[1].Modified.IsZero() {
			t.Errorf("%s has the files %v, %v", location, files, err)
		}
		part := make([]byte, 3)
		if err := s.ReadAt(ctx, "c/day=1/a", part, 2); err != nil || string(part) != "day" {
			t.Errorf("%s gives %q, %v", location, part, err)
		}
		check(t, errors.Join(Copy(ctx, s, "cc/a", "cc/b/a", 4), Copy(ctx, s, "cc/a", "cc/b/a", 4), s.Remove(ctx, "cc/a")))
		if err := s.ReadAt(ctx, "cc/b/a", part, 1); err != nil || string(part) != "c/a" {
			t.Errorf("%s has a copy with %q, %v", location, part, err)
		}
		for span, want := range map[[2]string][2]int{{"day=", "day=9"}: {1, 2}, {"day=1", "day=1"}: {1, 0}, {"day=2", "day=2"}: {0, 2}} {
			if days, err := ListFolders(ctx, s, "c", span[0], span[1]); err != nil || [2]int{len(days["day=1"]), len(days["day=2"])} != want {
				t.Errorf("%s has %v in %v, %v", location, days, span, err)
			}
		}
		check(t, errors.Join(s.Remove(ctx, "c/day=1/a"), s.Remove(ctx, "c/day=1/a")))
		if err := s.ReadAt(ctx, "c/day=1/a", part, 0); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s reads a removed file: %v", location, err)
		}
		if days, _ := s.List(ctx, "c"); len(days) != 1 {
			t.Errorf("%s keeps an empty folder: %v", location, days)
		}
	}
	missing, err := Open("s3://no-such-bucket")
	check(t, err)
	if _, err := missing.List(ctx, "c"); err == nil {
		t.Error("a bucket that does not exist seems empty")
	}
}

func TestALostMountIsAFailureAndNotAnEmptyStore(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	for _, folder := range []Folder{Folder(point), Folder(filepath.Join(point, "history"))} {
		check(t, Mounted(folder, note).Write(ctx, "c/a", []byte("a")))
		check(t, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
		restarted := Mounted(folder, note)
		_, listing := restarted.List(ctx, "c")
		for _, err := range []error{listing, restarted.Write(ctx, "c/b", nil), restarted.Remove(ctx, "c/a")} {
			if err == nil || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("without its mount, %s gives %v", folder, err)
			}
		}
		check(t, errors.Join(os.Remove(point), os.Rename(point+".away", point))) // nothing was written to the mount point
		if files, err := restarted.List(ctx, "c"); err != nil || len(files) != 1 {
			t.Errorf("with its mount again, %s has %v, %v", folder, files, err)
		}
		check(t, errors.Join(os.RemoveAll(point), os.Remove(note)))
		check(t, restarted.Write(ctx, "c/b", nil))
	}
}

func TestAFolderThatIsEmptiedInPlaceIsUsedAgainWithNoOperator(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	running := Mounted(Folder(point), note)
	check(t, running.Write(ctx, "c/a", nil))
	for _, node := range []*Mount{running, Mounted(Folder(point), note)} {
		check(t, errors.Join(os.RemoveAll(filepath.Join(point, "c")), os.RemoveAll(filepath.Join(point, markFolder))))
		check(t, node.Write(ctx, "c/b", nil))
	}

	check(t, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
	if running.Write(ctx, "c/c", nil) == nil {
		t.Error("after the folder was emptied, the loss of its mount goes unnoticed")
	}
}

func TestTheFolderThatAStoreWasMovedOutOfIsNotTakenForItEmptied(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	bare, volume := point+".bare", point+".volume"
	check(t, Mounted(Folder(point), note).Write(ctx, "c/a", nil))

	// While the node is stopped, the files move to a new volume, which is mounted over their old folder.
	check(t, os.Mkdir(volume, 0o755))
	for _, name := range []string{"c", markFolder} {
		check(t, os.Rename(filepath.Join(point, name), filepath.Join(volume, name)))
	}
	check(t, errors.Join(os.Rename(point, bare), os.Rename(volume, point)))
	running := Mounted(Folder(point), note)
	check(t, running.Write(ctx, "c/b", nil))

	check(t, errors.Join(os.Rename(point, volume), os.Rename(bare, point)))
	for _, node := range []*Mount{running, Mounted(Folder(point), note)} {
		if node.Write(ctx, "c/c", nil) == nil {
			t.Error("the loss of the mount goes unnoticed")
		}
	}

	check(t, errors.Join(os.Rename(point, bare), os.Rename(volume, point), os.RemoveAll(filepath.Join(point, markFolder))))
	check(t, running.Write(ctx, "c/c", nil))
}

func TestTheLossOfAVolumeThatTheStoreMovedToWhileANodeRanIsNoticed(t *testing.T) {
	running, _, unmount := moveToAVolume(t)
	check(t, running.Write(t.Context(), "c/b", nil))
	unmount()
	if running.Write(t.Context(), "c/c", nil) == nil {
		t.Error("the loss of the mount goes unnoticed")
	}
}

// moveToAVolume moves the store of a running node to a new volume, and mounts that over the old folder.
func moveToAVolume(t *testing.T) (running *Mount, note string, unmount func()) {
	root := t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	bare, volume := point+".bare", point+".volume"
	running = Mounted(Folder(point), note)
	check(t, errors.Join(running.Write(t.Context(), "c/a", nil), os.Mkdir(volume, 0o755)))
	for _, name := range []string{"c", markFolder} {
		check(t, os.Rename(filepath.Join(point, name), filepath.Join(volume, name)))
	}
	check(t, errors.Join(os.Rename(point, bare), os.Rename(volume, point)))
	return running, note, func() { check(t, errors.Join(os.Rename(point, volume), os.Rename(bare, point))) }
}

func TestTheLossOfAVolumeIsNoticedThoughTheMoveToItCouldNotBeNotedAtFirst(t *testing.T) {
	stopped, note, unmount := moveToAVolume(t)
	unwritable := note + strings.Repeat("-", 250) // too long a name for its temporary file
	running := Mounted(stopped.folder, unwritable)
	check(t, errors.Join(os.Rename(note, unwritable), running.Verify(), os.Rename(unwritable, note)))
	running.note = note
	check(t, running.Write(t.Context(), "c/b", nil))
	unmount()
	if running.Write(t.Context(), "c/c", nil) == nil {
		t.Error("the loss of the mount goes unnoticed")
	}
}

func TestTheLossOfAVolumeThatTheStoreWasCopiedToIsNoticed(t *testing.T) {
	root := t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	check(t, Mounted(Folder(point), note).Write(t.Context(), "c/a", nil))
	check(t, errors.Join(os.Rename(point, point+".bare"), os.CopyFS(point, os.DirFS(point+".bare"))))
	running := Mounted(Folder(point), note)
	check(t, running.Write(t.Context(), "c/b", nil))
	check(t, errors.Join(os.Rename(point, point+".volume"), os.Rename(point+".bare", point)))
	if running.Write(t.Context(), "c/c", nil) == nil {
		t.Error("a file is written to the old copy under the mount point")
	}
}

// The roots of two file systems of one kind have the same inode, and a device's number is given out again.
// A test cannot mount them, so one folder plays both, with the contents of each in turn.
func TestAnotherFileSystemWithTheSameDeviceAndInodeIsNotTakenForTheStore(t *testing.T) {
	root := t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	check(t, Mounted(Folder(point), note).Write(t.Context(), "c/a", nil))
	for _, name := range []string{"c", markFolder} {
		check(t, os.Rename(filepath.Join(point, name), filepath.Join(root, name)))
	}
	check(t, os.WriteFile(filepath.Join(point, "somebody else's"), nil, 0o644))
	if Mounted(Folder(point), note).Write(t.Context(), "c/b", nil) == nil {
		t.Error("a file is written to the other file system")
	}
}

func TestANodeThatFirstStartsWithoutTheMountLosesNothing(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	point := filepath.Join(root, "mount")
	first, added := Mounted(Folder(point), filepath.Join(root, "first")), Mounted(Folder(point), filepath.Join(root, "added"))
	check(t, first.Write(ctx, "c/a", []byte("a")))
	publish(t, first, added)
	check(t, errors.Join(os.Rename(point, point+".away"), os.Mkdir(point, 0o755)))
	refusal := added.Write(ctx, "c/b", []byte("b"))
	check(t, errors.Join(os.Rename(point, point+".hidden"), os.Rename(point+".away", point)))
	if refusal == nil && first.ReadAt(ctx, "c/b", make([]byte, 1), 0) != nil {
		t.Error("a file that was written is hidden by the mount")
	}
}

// publish does what a gateway and the coordinators do: it gives the mark that the gateway proposes to it and to other nodes.
func publish(t *testing.T, gateway *Mount, others ...*Mount) (mark string) {
	t.Helper()
	_, mark, err := gateway.Propose()
	check(t, err)
	for _, m := range append(others, gateway) {
		m.Expect(mark)
	}
	return mark
}

func TestNodesThatMissedAMoveDoNotUseWhatItLeftUnderTheMount(t *testing.T) {
	for _, leavesACopy := range []bool{false, true} {
		root := t.TempDir()
		point := filepath.Join(root, "mount")
		node := func(name string) *Mount { return Mounted(Folder(point), filepath.Join(root, name)) }
		gateway, away, added := node("gateway"), node("away"), node("added")
		publish(t, gateway, away)
		check(t, away.Write(t.Context(), "c/a", nil))

		check(t, errors.Join(os.Rename(point, point+".bare"), os.CopyFS(point, os.DirFS(point+".bare"))))
		if !leavesACopy {
			check(t, errors.Join(os.RemoveAll(point+".bare/c"), os.RemoveAll(point+".bare/"+markFolder)))
		}
		publish(t, gateway, away, added)
		check(t, errors.Join(os.Rename(point, point+".volume"), os.Rename(point+".bare", point)))
		for _, m := range []*Mount{gateway, away, added} {
			if m.Write(t.Context(), "c/b", nil) == nil {
				t.Errorf("with a copy: %v, %s writes under the mount", leavesACopy, filepath.Base(m.note))
			}
		}

		check(t, errors.Join(os.Rename(point, point+".bare"), os.Rename(point+".volume", point)))
		check(t, errors.Join(gateway.Verify(), away.Verify(), added.Verify()))
	}
}

// Until a gateway and a leader have recorded a move, a node that missed it finds all that it expects in the copy that was left behind.
func TestAVolumeThatHidesWhatWasWrittenToACopyLeftUnderItIsAFailure(t *testing.T) {
	root := t.TempDir()
	point := filepath.Join(root, "mount")
	mark := ""
	start := func(name string) *Mount {
		m := Mounted(Folder(point), filepath.Join(root, name))
		m.Expect(mark)
		return m
	}
	mark = publish(t, start("gateway"))
	check(t, errors.Join(start("away").Write(t.Context(), "c/a", nil), os.CopyFS(point+".volume", os.DirFS(point))))

	away := start("away")
	check(t, away.Write(t.Context(), "c/b", nil))
	check(t, errors.Join(os.Rename(point, point+".bare"), os.Rename(point+".volume", point)))
	if away.Verify() == nil || start("away").Verify() == nil {
		t.Error("a file is hidden by the mount, and the store seems sound")
	}
	check(t, start("gateway").Verify())
}

func TestAnEmptiedStoreGetsBackTheClustersMarkEvenIfTheCoordinatorsReturnToAnEarlierOne(t *testing.T) {
	root := t.TempDir()
	point := filepath.Join(root, "mount")
	node := func(name string) *Mount { return Mounted(Folder(point), filepath.Join(root, name)) }
	merger, second := node("merger"), node("second")
	earlier := publish(t, node("first"), merger, second)
	check(t, merger.Verify())
	later := publish(t, second, merger)
	check(t, errors.Join(merger.Verify(), os.RemoveAll(filepath.Join(point, markFolder))))
	for _, mark := range []string{later, earlier} {
		restarted, added := node("merger"), node("added")
		restarted.Expect(mark)
		added.Expect(mark)
		check(t, errors.Join(restarted.Verify(), added.Verify(), os.Remove(added.note)))
	}
}

func TestAVolumeThatHidesWhatWasWrittenDuringTheMoveToItIsAFailure(t *testing.T) {
	root := t.TempDir()
	point, volume := filepath.Join(root, "mount"), filepath.Join(root, "volume")
	m := Mounted(Folder(point), filepath.Join(root, "note"))
	check(t, errors.Join(m.Verify(), os.Mkdir(volume, 0o755), os.Rename(filepath.Join(point, markFolder), filepath.Join(volume, markFolder))))
	check(t, m.Write(t.Context(), "c/a", nil))
	check(t, errors.Join(os.Rename(point, point+".bare"), os.Rename(volume, point)))
	if m.Verify() == nil {
		t.Error("a file is hidden by the mount, and the store seems sound")
	}
}

func TestGatewaysAgreeOnTheNewestMark(t *testing.T) {
	root := t.TempDir()
	point := Folder(filepath.Join(root, "mount"))
	first, second := Mounted(point, filepath.Join(root, "first")), Mounted(point, filepath.Join(root, "second"))
	earlier, later := publish(t, first, second), publish(t, second, first)
	if earlier == later || publish(t, first, second) != later || publish(t, second, first) != later {
		t.Error("the later mark does not stay the cluster's")
	}
}

func TestAStoreThatWasReplacedOnPurposeIsUsedOnceItHasTheFileThatTheErrorNames(t *testing.T) {
	root := t.TempDir()
	m := Mounted(Folder(root), filepath.Join(t.TempDir(), "note"))
	m.Expect(markFolder + "OLD")
	_, file, _ := strings.Cut(fmt.Sprint(m.Verify()), "make the empty file ")
	check(t, errors.Join(os.Mkdir(filepath.Dir(file), 0o755), os.WriteFile(file, nil, 0o644), m.Verify()))
}

func TestANoteOfVersion04StillHolds(t *testing.T) {
	point, path := t.TempDir(), filepath.Join(t.TempDir(), "note")
	const mark, identity = markFolder + "OLD", "1:2"
	check(t, os.WriteFile(path, fmt.Appendf(nil, "%s %s %08x\n", mark, identity, crc32.ChecksumIEEE([]byte(mark+identity+point))), 0o600))
	m := Mounted(Folder(point), path)
	if m.Verify() == nil {
		t.Error("a folder without its mark is taken for the store")
	}
	check(t, errors.Join(Folder(point).Write(t.Context(), mark, nil), m.Verify()))
}

func TestANewNodeWaitsForAMountThatTheMachineExpects(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	point, link := filepath.Join(root, "the mount"), filepath.Join(root, "link")
	check(t, errors.Join(os.Mkdir(point, 0o755), os.Symlink(point, link)))
	tables := mountTables{filepath.Join(root, "expected"), filepath.Join(root, "present")}
	line := "server:/export " + root + `/the\040mount nfs defaults 0 0` + "\n"
	check(t, os.WriteFile(tables.expected, []byte("# "+root+"\n\n/dev/a / ext4\n/dev/b none swap\n"+line), 0o644))
	write := func(folder, own string) error {
		m := Mounted(Folder(folder), filepath.Join(own, "note"))
		m.tables = tables
		return m.Write(t.Context(), "c/a", nil)
	}
	for _, folder := range []string{point, filepath.Join(point, "a", "b"), filepath.Join(link, "a")} {
		check(t, os.WriteFile(tables.present, nil, 0o644))
		if err := write(folder, t.TempDir()); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("without its mount, %s gives %v", folder, err)
		}
		check(t, errors.Join(write(point+"ain", t.TempDir()), write(folder, point)))
		check(t, os.WriteFile(tables.present, []byte(line), 0o644))
		check(t, write(folder, t.TempDir()))
	}
}

func TestAMarkThatCannotBeNotedIsNotLeftBehind(t *testing.T) {
	root := t.TempDir()
	check(t, os.Symlink("absent", filepath.Join(root, "node"))) // so that no note can be written
	folder := Folder(filepath.Join(root, "mount"))
	m := Mounted(folder, filepath.Join(root, "node", "note"))
	for range 3 {
		_ = m.Verify()
	}
	if marks, err := folder.List(t.Context(), markFolder); err != nil || len(marks) > 1 {
		t.Errorf("there are %d marks: %v", len(marks), err)
	}
}

func TestAMountThatReturnsOverANewStoreIsAFailure(t *testing.T) {
	root := t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	m := Mounted(Folder(point), note)
	check(t, m.Verify())
	check(t, errors.Join(os.Rename(point, point+".away"), os.Remove(note))) // the operator takes it for lost
	check(t, m.Write(t.Context(), "c/a", nil))
	check(t, errors.Join(os.Rename(point, point+".hidden"), os.Rename(point+".away", point)))
	if m.Verify() == nil {
		t.Error("a file is hidden by the mount, and the store seems sound")
	}
}

func TestADamagedNoteDoesNotFailTheStore(t *testing.T) {
	ctx, root := t.Context(), t.TempDir()
	folder, note := Folder(filepath.Join(root, "mount")), filepath.Join(root, "note")
	running := Mounted(folder, note)
	check(t, running.Write(ctx, "c/a", nil))
	text, err := os.ReadFile(note)
	check(t, err)
	text[len(markFolder)] ^= 1
	check(t, os.WriteFile(note, text, 0o600))
	check(t, Mounted(folder, note).Write(ctx, "c/b", nil))

	check(t, errors.Join(os.Remove(note), os.Mkdir(note, 0o755))) // which cannot be read at all
	check(t, running.Write(ctx, "c/c", nil))
}

func TestAMountThatReturnsOverANewDefaultFolderIsAFailure(t *testing.T) {
	root, volume := t.TempDir(), t.TempDir()
	point, note := filepath.Join(root, "mount"), filepath.Join(root, "note")
	m := PerhapsMounted(Folder(point), note)
	check(t, errors.Join(os.Symlink(volume, point), m.Verify()))
	check(t, errors.Join(os.Remove(point), os.Remove(note))) // the operator takes it for lost
	check(t, m.Write(t.Context(), "c/a", nil))
	check(t, errors.Join(os.Rename(point, point+".hidden"), os.Symlink(volume, point)))
	if m.Verify() == nil {
		t.Error("a file is hidden by the mount, and the store seems sound")
	}
}

func TestOtherUsersCanReadHistoryButNotTheArchive(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	f := Folder(t.TempDir())
	for name, want := range map[string]fs.FileMode{"c/day/a": 0o644, "c/_archive/day/a": 0o640, "c/_archive/_imports/day/a": 0o640} {
		check(t, f.Write(t.Context(), name, nil))
		info, err := os.Stat(f.path(name))
		check(t, err)
		if info.Mode() != want {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
}
