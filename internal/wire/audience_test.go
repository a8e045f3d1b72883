package wire

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
)

func TestAudiences(t *testing.T) {
	shot := []realm.Ino{realm.DirIno(1, 7)}
	for _, c := range []struct {
		who    Audience
		holder credential.Holder
		want   syscall.Errno
	}{
		{Audience{}, credential.Anyone(), syscall.EACCES},
		{Everyone, credential.Holder{}, syscall.EACCES},
		{Everyone, credential.Holder{Role: credential.Server + 1}, syscall.EACCES},
		{Everyone, credential.Holder{Role: credential.Render, ReadOnly: true, Subtrees: shot}, 0},
		{Writers, credential.Holder{Role: credential.Render, Subtrees: shot}, 0},
		{Writers, credential.Holder{Role: credential.Administrator, ReadOnly: true}, syscall.EROFS},
		{Supervisors, credential.Holder{Role: credential.Render}, syscall.EACCES},
		{Inspectors, credential.Holder{Role: credential.Administrator, ReadOnly: true}, 0},
		{Inspectors, credential.Holder{Role: credential.Administrator, Subtrees: shot}, syscall.EACCES},
		{Servers, credential.Holder{Role: credential.Administrator}, syscall.EACCES},
		{Servers, credential.Anyone(), 0},
	} {
		var got syscall.Errno
		if err := c.who.Admit(c.holder); err != nil {
			got = err.(*Error).Errno //nolint:errorlint // It is never wrapped.
		}
		if got != c.want {
			t.Errorf("%+v answers %+v with errno %d, not %d", c.who, c.holder, got, c.want)
		}
	}
}

// declaresMethod reports whether a literal is a Method or a Memo.
func declaresMethod(literal *ast.CompositeLit) bool {
	var generic ast.Expr
	switch typed := literal.Type.(type) {
	case *ast.IndexExpr:
		generic = typed.X
	case *ast.IndexListExpr:
		generic = typed.X
	}
	if selector, ok := generic.(*ast.SelectorExpr); ok {
		generic = selector.Sel
	}
	name, ok := generic.(*ast.Ident)
	return ok && (name.Name == "Method" || name.Name == "Memo")
}

// visitSource goes through all the code of the repository but its tests.
func visitSource(t *testing.T, visit func(*token.FileSet, ast.Node)) {
	files := token.NewFileSet()
	err := fs.WalkDir(os.DirFS("../.."), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, "../../"+name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			visit(files, node)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryMethodHasItsOwnIDAndSaysWhoMayCallIt(t *testing.T) {
	methods, taken := 0, map[string]bool{strconv.Itoa(relayMethod): true}
	isWho := func(field ast.Expr) bool {
		pair, ok := field.(*ast.KeyValueExpr)
		return ok && pair.Key.(*ast.Ident).Name == "Who"
	}
	visitSource(t, func(files *token.FileSet, node ast.Node) {
		if literal, ok := node.(*ast.CompositeLit); ok && declaresMethod(literal) {
			if methods++; !slices.ContainsFunc(literal.Elts, isWho) {
				t.Errorf("%s: this method has no Who, so nobody can call it", files.Position(literal.Pos()))
			}
			// A second handler for an id would replace the first in silence.
			if id, ok := literal.Elts[0].(*ast.KeyValueExpr).Value.(*ast.BasicLit); ok {
				if taken[id.Value] {
					t.Errorf("%s: another method has the id %s", files.Position(literal.Pos()), id.Value)
				}
				taken[id.Value] = true
			}
		}
	})
	if methods < 50 {
		t.Fatalf("found %d methods", methods)
	}
}

// Whoever adds a method must think about how large it can get.
func TestTheDocumentsSayWhatBoundsEachMethod(t *testing.T) {
	document, err := os.ReadFile("../../docs/resource-limits.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(document), "\n## Every call\n")
	section, _, _ = strings.Cut(section, "\n## ")
	methods := 0
	visitSource(t, func(_ *token.FileSet, node ast.Node) {
		spec, ok := node.(*ast.ValueSpec)
		if !ok || len(spec.Values) == 0 {
			return
		}
		if literal, ok := spec.Values[0].(*ast.CompositeLit); ok && declaresMethod(literal) {
			if methods++; !strings.Contains(section, "`"+spec.Names[0].Name+"`") {
				t.Errorf("docs/resource-limits.md, under \"Every call\", does not say what bounds %s", spec.Names[0].Name)
			}
		}
	})
	if methods < 50 {
		t.Fatalf("found %d methods", methods)
	}
}
