package layering

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// findMixedConditions returns the position of each || that has an && as an operand without parentheses.
func findMixedConditions(root ast.Node) (positions []token.Pos) {
	isConjunction := func(operand ast.Expr) bool {
		binary, ok := operand.(*ast.BinaryExpr)
		return ok && binary.Op == token.LAND
	}
	for node := range ast.Preorder(root) {
		if binary, ok := node.(*ast.BinaryExpr); ok && binary.Op == token.LOR && (isConjunction(binary.X) || isConjunction(binary.Y)) {
			positions = append(positions, binary.OpPos)
		}
	}
	return positions
}

func TestMixedConditionsAreFound(t *testing.T) {
	for source, expectedCount := range map[string]int{"a && b || c": 1, "a || b || c && d": 1, "(a && b) || c": 0, "a && (b || c)": 0} {
		expression, err := parser.ParseExpr(source)
		if err != nil {
			t.Fatal(err)
		}
		if count := len(findMixedConditions(expression)); count != expectedCount {
			t.Errorf("%s has %d mixed conditions, expected %d", source, count, expectedCount)
		}
	}
}

func TestNoConditionDependsOnOperatorPrecedence(t *testing.T) {
	files := token.NewFileSet()
	for _, directory := range []string{"client", "cmd", "internal", "test"} {
		err := filepath.WalkDir(filepath.Join("../..", directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for _, position := range findMixedConditions(file) {
				t.Errorf("%s: the condition mixes && and ||: give the && a name or parentheses", files.Position(position))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
