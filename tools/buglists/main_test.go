package main

import (
	"maps"
	"os"
	"strings"
	"testing"
)

func project(more pages) pages {
	all := pages{"README.md": "Head\n" + listBegins + "old\n" + listEnds + "Tail\n"}
	maps.Copy(all, more)
	return all
}

func TestBugsGoWhereTheirStatesSay(t *testing.T) {
	got, err := update(project(pages{
		"journal/bug-a.md":       "# A\n**State** Fixed. See [b](fixed/bug-b.md#why) and [the log](log.md).\n",
		"journal/fixed/bug-b.md": "# B\n**State** Open.\n**Known issue** Wrong answer: B lies.\n",
		"journal/bug-c.md":       "# C\n**State** Partly fixed.\n**Known issue** Lost data: C loses.\n",
		"journal/bug-d.md":       "# D\n**State** Open.\n**Known issue** Hang or false error: D hangs.\n",
		"journal/bug-e.md":       "# E\n**State** A limit.\n",
		"journal/bug-f.md":       "# F\n**State** A limit.\n**Known issue** Lost data, by plain use: F loses.\n",
		"journal/bug-g.md":       "# G\n**State** Open.\n**Known issue** Lost data, by plain use: G loses.\n",
		"docs/page.md":           "[a](../journal/bug-a.md), [here](./other.md)\n",
		"code.go":                "// See journal/bug-a.md.\n",
	}))
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{
		"journal/fixed/bug-a.md":   "See [b](../bug-b.md#why) and [the log](../log.md).",
		"journal/bug-b.md":         "# B",
		"journal/fixed/README.md":  "- [A](bug-a.md)\n",
		"journal/limits/README.md": "- [E](bug-e.md)\n",
		"docs/page.md":             "[a](../journal/fixed/bug-a.md), [here](./other.md)",
		"code.go":                  "journal/fixed/bug-a.md.",
		"README.md": "Head\n" + listBegins + "\n**Lost data**\n\n- G loses. ([more](journal/bug-g.md))\n- C loses. ([more](journal/bug-c.md))\n" +
			"- F loses. ([a limit](journal/limits/bug-f.md))\n\n**Wrong answer**\n\n- B lies. ([more](journal/bug-b.md))\n" +
			"\n<details><summary>Hangs and false errors</summary>\n\n- D hangs. ([more](journal/bug-d.md))\n\n</details>\n" + listEnds + "Tail\n",
	} {
		if !strings.Contains(got[name], want) {
			t.Errorf("%s is %q, and lacks %q", name, got[name], want)
		}
	}
	if _, stays := got["journal/bug-a.md"]; stays {
		t.Error("the fixed bug's file stays among the open ones")
	}
}

func TestABugThatWouldGoUnlistedIsRefused(t *testing.T) {
	for _, text := range []string{
		"# A\n",
		"# A\n**State** Open.\n",
		"# A\n**State** Fixed.\n**Known issue** Lost data: A loses.\n",
		"# A\n**State** Open.\n**Known issue** Lost date: A loses.\n",
		"# A\n**State** Open.\n**Known issue** Lost data, by magic: A loses.\n",
	} {
		if _, err := update(project(pages{"journal/bug-a.md": text})); err == nil || !strings.Contains(err.Error(), "bug-a.md") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestTheProjectsListsAreCurrent(t *testing.T) {
	before, err := readPages(os.DirFS("../.."))
	if err != nil {
		t.Fatal(err)
	}
	after, err := update(before)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range after {
		if text != before[name] {
			t.Errorf("%s is stale: run go run ./tools/buglists", name)
		}
	}
}
