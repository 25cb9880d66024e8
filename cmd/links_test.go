package cmd_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	root := os.DirFS("..")
	link := regexp.MustCompile(`\]\(([\w./-]*)(?:#([\w-]+))?\)`)
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if name == "bin" || name == "peers/.cache" || strings.HasPrefix(name, "gridline-data") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		for _, m := range link.FindAllStringSubmatch(string(text), -1) {
			target := name
			if m[1] != "" {
				target = path.Join(path.Dir(name), m[1])
			}
			if _, err := fs.Stat(root, target); err != nil || m[2] != "" && !hasHeading(root, target, m[2]) {
				t.Errorf("%s: broken link %s", name, m[0][1:])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

var punctuation = regexp.MustCompile(`[^\w -]`)

func hasHeading(root fs.FS, name, anchor string) bool {
	text, _ := fs.ReadFile(root, name)
	for line := range strings.Lines(strings.ToLower(string(text))) {
		if line[0] == '#' && strings.ReplaceAll(strings.TrimSpace(punctuation.ReplaceAllString(line, "")), " ", "-") == anchor {
			return true
		}
	}
	return false
}
