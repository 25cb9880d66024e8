package cmd_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"strconv"
	"strings"
	"testing"
)

// The encoder leaves out both of two fields that have one key, and says nothing.
func TestNoTwoFieldsOfAStructHaveOneCBORKey(t *testing.T) {
	files := token.NewFileSet()
	for _, path := range strings.Split(strings.TrimSpace(goList(t, "-f", `{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}`, "../...")), "\n") {
		if path == "" {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for n := range ast.Preorder(file) {
			if s, ok := n.(*ast.StructType); ok {
				checkKeys(t, files, s)
			}
		}
	}
}

func checkKeys(t *testing.T, files *token.FileSet, s *ast.StructType) {
	taken := map[string]bool{}
	for _, field := range s.Fields.List {
		if field.Tag == nil {
			continue
		}
		tag, _ := strconv.Unquote(field.Tag.Value)
		key, _, _ := strings.Cut(reflect.StructTag(tag).Get("cbor"), ",")
		if taken[key] {
			t.Errorf("%v: the key %s is taken", files.Position(field.Pos()), key)
		}
		taken[key] = key != "" && key != "-"
	}
}
