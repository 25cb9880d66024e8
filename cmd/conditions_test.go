package cmd_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// hiddenEffects finds each if or switch whose header changes an existing variable or makes a call for its effect,
// which a reader takes for a mere test. The idiom `if v, err = f(); err != nil` is allowed.
func hiddenEffects(file *ast.File) (found []token.Pos) {
	for node := range ast.Preorder(file) {
		var header ast.Stmt
		switch node := node.(type) {
		case *ast.IfStmt:
			header = node.Init
		case *ast.SwitchStmt:
			header = node.Init
		case *ast.TypeSwitchStmt:
			header = node.Init
		}
		switch header := header.(type) {
		case *ast.IncDecStmt, *ast.ExprStmt, *ast.SendStmt:
			found = append(found, header.Pos())
		case *ast.AssignStmt:
			if header.Tok != token.DEFINE && !slices.ContainsFunc(header.Lhs, namesAnError) {
				found = append(found, header.Pos())
			}
		}
	}
	return found
}

func namesAnError(variable ast.Expr) bool {
	if field, ok := variable.(*ast.SelectorExpr); ok {
		variable = field.Sel
	}
	name, ok := variable.(*ast.Ident)
	return ok && (name.Name == "err" || strings.HasSuffix(name.Name, "Err"))
}

func TestNoConditionHidesASideEffect(t *testing.T) {
	files := token.NewFileSet()
	for _, folder := range []string{"api", "client", "cmd", "internal", "peers", "web"} {
		err := filepath.WalkDir(filepath.Join("..", folder), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for _, at := range hiddenEffects(file) {
				t.Errorf("%s: put this statement on a line of its own", files.Position(at))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestHiddenEffectsAreToldFromDeclarationsAndErrors(t *testing.T) {
	for statement, want := range map[string]int{
		"if t.done = true; t.ready {}":      1,
		"if n++; n > 3 {}":                  1,
		"if a {} else if n += 2; n > 3 {}":  1,
		"if v, ok = m[k]; ok {}":            1,
		"if n = 0; err != nil {}":           1,
		"if s.close(); s.ready {}":          1,
		"if c <- 1; ready {}":               1,
		"switch n = f(); n {}":              1,
		"switch v = f(); v.(type) {}":       1,
		"go func() { if n--; n == 0 {} }()": 1,
		"if v, ok := m[k]; ok {}":           0,
		"if v, err = f(); err != nil {}":    0,
		"if s.readErr = f(); failed(s) {}":  0,
		"for n = 0; n < 3; n++ {}":          0,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; func _() { "+statement+" }", 0)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(hiddenEffects(file)); got != want {
			t.Errorf("found %d hidden effects in %q, want %d", got, statement, want)
		}
	}
}
