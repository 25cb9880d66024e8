// Package mutants does mutation testing: it builds the program with bugs in it, so that tests can show that a checker finds them.
//
// The bugs are in no source file of the program. They are added to copies, which the compiler is
// handed as an overlay. One build holds any number of them, each of which is active only when the
// program is run under that bug's name.
package mutants

import (
	"context"
	"encoding/json"
	"fmt"
	"go/build"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Bug is some edits that belong together.
type Bug struct {
	Name  string // fit for a file's name
	Edits []Edit
}

// An Edit adds statements to a function. They may return from it, and may use only what its file imports, and mutantNow for the time.
type Edit struct {
	Package string // its folder, from the module's root
	After   string // text that occurs once in the package, such as a function's first line
	Code    string
}

const switchFile = `package %s

import (
	"os"
	"path/filepath"
	"time"
)

var (
	mutant    = filepath.Base(os.Args[0])
	mutantNow = time.Now
)
`

// Build leaves a program for each bug in dir, under the bug's name. It must be run from within the module.
func Build(ctx context.Context, dir string, bugs ...Bug) error {
	return compile(ctx, dir, []string{"build"}, "./cmd/gridline", bugs)
}

// BuildTests is like Build, but the programs are the tests of a package, given by its folder from the module's root.
func BuildTests(ctx context.Context, dir, pkg string, bugs ...Bug) error {
	return compile(ctx, dir, []string{"test", "-c", "-vet=off"}, "./"+pkg, bugs)
}

// Check reports a bug whose place is no longer in the code. It builds nothing, so it is quick.
func Check(ctx context.Context, bugs ...Bug) error {
	_, _, err := mutate(ctx, bugs)
	return err
}

// mutate returns the module's root, and the sources with the bugs in them.
func mutate(ctx context.Context, bugs []Bug) (string, sources, error) {
	module, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", nil, fmt.Errorf("finding the module: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	sources := sources{}
	for _, bug := range bugs {
		for _, edit := range bug.Edits {
			if err := sources.add(root, bug.Name, edit); err != nil {
				return "", nil, fmt.Errorf("adding the bug %s: %w", bug.Name, err)
			}
		}
	}
	return root, sources, nil
}

func compile(ctx context.Context, dir string, verb []string, pkg string, bugs []Bug) error {
	root, sources, err := mutate(ctx, bugs)
	if err != nil {
		return err
	}
	overlay, err := sources.write(dir)
	if err != nil {
		return err
	}
	program := filepath.Join(dir, "gridline")
	command := exec.CommandContext(ctx, "go", append(verb, "-overlay", overlay, "-ldflags=-w", "-o", program, pkg)...)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("building with bugs: %w\n%s", err, output)
	}
	for _, bug := range bugs {
		if err := os.Link(program, filepath.Join(dir, bug.Name)); err != nil {
			return err
		}
	}
	return nil
}

// sources is the text of the files of each package that has an edit, by path.
type sources map[string]string

func (s sources) add(root, name string, edit Edit) error {
	pkg, err := build.ImportDir(filepath.Join(root, edit.Package), 0)
	if err != nil {
		return err
	}
	s[filepath.Join(pkg.Dir, "mutant.go")] = fmt.Sprintf(switchFile, pkg.Name)
	found := 0
	for _, file := range pkg.GoFiles {
		path := filepath.Join(pkg.Dir, file)
		if _, known := s[path]; !known {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			s[path] = string(text)
		}
		found += strings.Count(s[path], edit.After)
		s[path] = strings.ReplaceAll(s[path], edit.After, fmt.Sprintf("%s\nif mutant == %q {\n%s\n}\n", edit.After, name, edit.Code))
	}
	if found != 1 {
		return fmt.Errorf("%q occurs %d times in %s: if the code has changed, move the bug with it", edit.After, found, edit.Package)
	}
	return nil
}

// write stores the sources in dir, and returns the path of the overlay that names them.
func (s sources) write(dir string) (string, error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, text := range s {
		overlay.Replace[path] = filepath.Join(dir, fmt.Sprintf("source-%d.go", len(overlay.Replace)))
		if err := os.WriteFile(overlay.Replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, text, 0o600)
}
