package main

import (
	"context"
	"encoding/json"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	module        = "github.com/realmfs/realmfs"
	simPackage    = "./internal/lab/sim"
	faultsPackage = "./internal/lab/faults"
	allTags       = "-tags=heavy,knownbugs"
)

// A testPackage is what the source of a package's tests says about how to run them.
type testPackage struct {
	path, dir      string // The path is relative to the module, and starts with "./".
	simulatedClock bool   // Some of its tests run on one.
	simulation     bool   // They run whole clusters on it.
	realClusters   bool   // Its TestMain lets tests start the realmfs program.
	untagged       bool   // Some of its files need no build tag.
	tests          map[string]traits
}

type traits struct {
	heavy, knownBugs bool // Its file needs that build tag.
	racy             bool // Its file has a bug that shows only when the timing allows.
	parallel         bool // It begins with t.Parallel, and so expects company.
	cores            int  // From a line "//runtests:cores N" above it, if it needs many at once.
}

// listPackages returns those of the named packages that have tests.
func listPackages(ctx context.Context, patterns []string) ([]testPackage, error) {
	list := []string{"go", "list", allTags, "-json=ImportPath,Dir,TestImports,XTestImports,TestGoFiles,XTestGoFiles"}
	output, err := execute(ctx, "", append(list, patterns...)...)
	if err != nil {
		return nil, err
	}
	var all []testPackage
	for stream := json.NewDecoder(strings.NewReader(output)); stream.More(); {
		var listed struct {
			ImportPath, Dir                                      string
			TestImports, XTestImports, TestGoFiles, XTestGoFiles []string
		}
		if err := stream.Decode(&listed); err != nil {
			return nil, err
		}
		p := testPackage{path: "." + strings.TrimPrefix(listed.ImportPath, module), dir: listed.Dir, tests: map[string]traits{}}
		imports := slices.Concat(listed.TestImports, listed.XTestImports)
		p.simulation = p.path == simPackage || slices.Contains(imports, path.Join(module, simPackage))
		p.simulatedClock = p.simulation || slices.Contains(imports, "testing/synctest")
		files := slices.Concat(listed.TestGoFiles, listed.XTestGoFiles)
		for _, file := range files {
			source, err := os.ReadFile(filepath.Join(p.dir, file))
			if err != nil {
				return nil, err
			}
			p.read(string(source))
		}
		if len(files) > 0 {
			all = append(all, p)
		}
	}
	return all, nil
}

var (
	buildLine = regexp.MustCompile(`(?m)^//go:build .*`)
	testStart = regexp.MustCompile(`(?m)^(?://runtests:cores (\d+)\n)?func (Test\w*)\(.*(\n\tt\.Parallel\(\))?`)
	labMain   = regexp.MustCompile(`\blabtest\.Main\(m\)`)
	racyMark  = regexp.MustCompile(`\bknown\.RacyBug\b`)
)

// hasAny reports whether one of the files, whose paths are relative to the module, is the package's source or test data.
func (p testPackage) hasAny(files []string) bool {
	return slices.ContainsFunc(files, func(file string) bool {
		dir, _, isData := strings.Cut(file, "/testdata/")
		return isData && "./"+dir == p.path || path.Ext(file) == ".go" && "./"+path.Dir(file) == p.path
	})
}

// read takes note of one file of tests.
func (p *testPackage) read(source string) {
	p.realClusters = p.realClusters || labMain.MatchString(source)
	tags := buildLine.FindString(source)
	file := traits{heavy: strings.Contains(tags, "heavy"), knownBugs: strings.Contains(tags, "knownbugs"), racy: racyMark.MatchString(source)}
	p.untagged = p.untagged || !file.heavy && !file.knownBugs
	for _, match := range testStart.FindAllStringSubmatch(source, -1) {
		test := file
		test.cores, _ = strconv.Atoi(match[1]) // It is 0 without that line.
		test.parallel = match[3] != ""
		p.tests[match[2]] = test
	}
}
