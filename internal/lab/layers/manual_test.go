package layers

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	link          = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	heading       = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor   = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
	packagedPages = regexp.MustCompile(`src: (\S+), dst: /usr/share/doc/realmfs/`)
)

func TestTheManualsLinksLeadToWhatIsPackaged(t *testing.T) {
	repository := os.DirFS("../../..")
	read := func(name string) string {
		text, _ := fs.ReadFile(repository, name) // A directory has no headings.
		return string(text)
	}
	var packaged []string
	for _, match := range packagedPages.FindAllStringSubmatch(read("deploy/package/nfpm.yaml"), -1) {
		packaged = append(packaged, match[1])
	}
	pages, err := fs.Glob(repository, "docs/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatal("there is no manual:", err)
	}
	for _, page := range append(pages, "README.md", "CHANGELOG.md") {
		for _, match := range link.FindAllStringSubmatch(read(page), -1) {
			name, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if name != "" {
				target = path.Join(path.Dir(page), name)
			}
			top, _, _ := strings.Cut(target, "/")
			if _, err := fs.Stat(repository, target); err != nil || !slices.Contains(packaged, top) {
				t.Errorf("%s links to %s, which the package lacks", page, match[1])
			} else if anchor != "" && !slices.Contains(anchorsOf(read(target)), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, match[1])
			}
		}
	}
}

func anchorsOf(page string) (anchors []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(notInAnchor.ReplaceAllString(match[1], "")), " ", "-"))
	}
	return anchors
}
