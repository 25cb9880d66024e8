package demo

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// markFile says that a folder is a demo's, and may be emptied. It is locked while that demo runs.
const markFile = "demo"

var errTaken = errors.New("it is in use, or holds something other than a demo")

// A Folder holds one demo's data for as long as it runs.
type Folder struct {
	Path string
	mark *os.File
}

// ClaimFolder takes path, or failing that path-2, path-3 and so on. It clears
// away what a demo that was killed left behind, and never touches anything else.
func ClaimFolder(path string) (*Folder, error) {
	const most = 20
	f, err := claim(path)
	for n := 2; errors.Is(err, errTaken) && n <= most; n++ {
		f, err = claim(fmt.Sprintf("%s-%d", path, n))
	}
	if err != nil {
		return nil, fmt.Errorf("--dir %s: %w", path, err)
	}
	return f, nil
}

func claim(path string) (*Folder, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	isMark := func(e os.DirEntry) bool { return e.Name() == markFile && e.Type().IsRegular() }
	if len(entries) > 0 && !(slices.ContainsFunc(entries, isMark) && marked(path)) {
		return nil, errTaken
	}
	mark, err := os.OpenFile(filepath.Join(path, markFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(mark.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		mark.Close()
		return nil, errTaken
	}
	_, err = mark.WriteString(markText)
	for _, e := range slices.DeleteFunc(entries, isMark) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, e.Name())))
	}
	if err != nil {
		mark.Close()
		return nil, err
	}
	return &Folder{path, mark}, nil
}

const markText = "This folder is a Gridline demo's. Everything in it is deleted when the demo ends, or when the next one starts.\n"

// marked looks at the text too, because anybody may have a file called demo.
func marked(path string) bool {
	text, _ := os.ReadFile(filepath.Join(path, markFile))
	return string(text) == markText
}

// Remove deletes the folder.
func (f *Folder) Remove() error {
	defer f.mark.Close()
	return os.RemoveAll(f.Path)
}
