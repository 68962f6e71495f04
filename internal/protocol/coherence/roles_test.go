package coherence

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// Each role's invariants can be checked in its own methods only if no other code selects its fields.
func TestRolesUseOnlyEachOthersMethods(t *testing.T) {
	roles := map[string]reflect.Type{} // by the name under which the Engine and the other roles refer to each
	for field := range reflect.TypeFor[Engine]().Fields() {
		if !field.Anonymous {
			roles[field.Name] = field.Type
		}
	}
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	files, callCount := token.NewFileSet(), 0
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			member, ok := node.(*ast.SelectorExpr)
			if !ok {
				continue
			}
			role, ok := member.X.(*ast.SelectorExpr)
			if !ok || roles[role.Sel.Name] == nil {
				continue
			}
			callCount++
			if _, isField := roles[role.Sel.Name].FieldByName(member.Sel.Name); isField {
				t.Errorf("%v selects the field %s.%s, expected a method", files.Position(member.Pos()), role.Sel.Name, member.Sel.Name)
			}
		}
	}
	if callCount == 0 {
		t.Error("no file refers to a role")
	}
}
