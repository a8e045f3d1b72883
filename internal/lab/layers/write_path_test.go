package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"testing"
)

// What the write path must know of a call comes as a save.Caller.
func TestTheWritePathTakesNoArgumentsFromContexts(t *testing.T) {
	for _, dir := range []string{"save", "writelog", "conn"} {
		names, err := filepath.Glob("../../../client/internal/" + dir + "/*.go")
		if err != nil || len(names) == 0 {
			t.Fatalf("package %s has %d files: %v", dir, len(names), err)
		}
		for _, name := range names {
			files := token.NewFileSet()
			file, err := parser.ParseFile(files, name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if call, is := node.(*ast.CallExpr); is && usesContextValue(call) {
					t.Errorf("%s: add a field to save.Caller instead", files.Position(call.Pos()))
				}
			}
		}
	}
}

func usesContextValue(call *ast.CallExpr) bool {
	method, is := call.Fun.(*ast.SelectorExpr)
	return is && (method.Sel.Name == "WithValue" || method.Sel.Name == "Value" && len(call.Args) == 1)
}
