package demo

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// markerFile says that a folder is a demo's, and may be emptied. It is locked while that demo runs.
const markerFile = "demo"

var errTaken = errors.New("it is in use, or holds something other than a demo")

// A Folder holds one demo's data for as long as it runs.
type Folder struct {
	Path   string
	marker *os.File
}

// ClaimFolder takes path, or failing that path-2, path-3 and so on. It clears
// away what a demo that was killed left behind, and never touches anything else.
func ClaimFolder(path string) (*Folder, error) {
	const maxAttempts = 20
	f, err := claim(path)
	for n := 2; errors.Is(err, errTaken) && n <= maxAttempts; n++ {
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
	isMarker := func(e os.DirEntry) bool { return e.Name() == markerFile && e.Type().IsRegular() }
	if len(entries) > 0 && !(slices.ContainsFunc(entries, isMarker) && hasMarker(path)) {
		return nil, errTaken
	}
	marker, err := os.OpenFile(filepath.Join(path, markerFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if syscall.Flock(int(marker.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		marker.Close()
		return nil, errTaken
	}
	_, err = marker.WriteString(markerText)
	for _, e := range slices.DeleteFunc(entries, isMarker) {
		err = errors.Join(err, os.RemoveAll(filepath.Join(path, e.Name())))
	}
	if err != nil {
		marker.Close()
		return nil, err
	}
	return &Folder{path, marker}, nil
}

const markerText = "This folder is a Gridline demo's. Everything in it is deleted when the demo ends, or when the next one starts.\n"

// hasMarker looks at the text too, because anybody may have a file called demo.
func hasMarker(path string) bool {
	text, _ := os.ReadFile(filepath.Join(path, markerFile))
	return string(text) == markerText
}

// CheckNotADemos refuses a folder that the next demo would delete. A demo that is killed leaves one.
func CheckNotADemos(path string) error {
	if hasMarker(path) {
		return fmt.Errorf("--dir %s is a demo's folder, and the next demo would delete it: give another, or keep this one by removing %s",
			path, filepath.Join(path, markerFile))
	}
	return nil
}

// Remove deletes the folder.
func (f *Folder) Remove() error {
	defer f.marker.Close()
	return os.RemoveAll(f.Path)
}
