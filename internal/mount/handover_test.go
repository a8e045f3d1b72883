package mount

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/mount/handover"
	"github.com/realmfs/realmfs/internal/mount/mapped"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// eachField visits the fields of the structs that a type leads to, under names such as "mount.node.pages". It goes on below those for which visit reports true.
func eachField(t reflect.Type, seen map[reflect.Type]bool, visit func(name string, of reflect.Type, field reflect.StructField) bool) {
	if seen[t] {
		return
	}
	switch seen[t] = true; t.Kind() {
	case reflect.Map:
		eachField(t.Key(), seen, visit)
		eachField(t.Elem(), seen, visit)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		eachField(t.Elem(), seen, visit)
	case reflect.Struct:
		name, _, _ := strings.Cut(t.Name(), "[")
		for field := range t.Fields() {
			if visit(path.Base(t.PkgPath())+"."+name+"."+field.Name, t, field) {
				eachField(field.Type, seen, visit)
			}
		}
	default:
	}
}

func linesOf(t *testing.T, file string) []string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

func TestEveryFieldHasAFateAtARemount(t *testing.T) {
	const file = "testdata/handover-fields.txt"
	fates, used := map[string]string{}, map[string]bool{}
	for _, line := range linesOf(t, file) {
		words := strings.Fields(line)
		if len(words) < 3 || !slices.Contains([]string{"carried:", "idle:", "fresh:"}, words[1]) {
			t.Fatalf("%s: cannot read %q", file, line)
		}
		for _, field := range words[2:] {
			fates[words[0]+"."+field] = words[1]
		}
	}
	seen := map[reflect.Type]bool{reflect.TypeFor[pb.Inode](): true, reflect.TypeFor[pb.LogPoint](): true, reflect.TypeFor[pb.Group](): true} // These go whole, as do the state's own types.
	eachField(reflect.TypeFor[State](), seen, func(_ string, _ reflect.Type, field reflect.StructField) bool { return field.IsExported() })
	for _, root := range []reflect.Type{reflect.TypeFor[fileSystem](), reflect.TypeFor[audience]()} { // A sync.Map hides the second.
		eachField(root, seen, func(name string, of reflect.Type, _ reflect.StructField) bool {
			isOurs := strings.HasPrefix(of.PkgPath(), "github.com/realmfs/")
			if used[name] = true; isOurs && fates[name] == "" {
				t.Errorf("say in internal/mount/%s what 'realmfs remount' does with %s", file, name)
			}
			return !isOurs || fates[name] == "carried:"
		})
	}
	for name := range fates {
		if !used[name] {
			t.Errorf("internal/mount/%s lists %s, which is gone", file, name)
		}
	}
}

// A gob drops a field that its reader lacks, in silence. So a state that has a new field needs a
// new version, which older programs refuse. And no field of an earlier version may change its type, or go without a reason.
func TestTheHandOverKeepsItsFormat(t *testing.T) {
	var fields []string
	eachField(reflect.TypeFor[State](), map[reflect.Type]bool{reflect.TypeFor[time.Time](): true}, func(name string, _ reflect.Type, field reflect.StructField) bool {
		if field.IsExported() {
			// The recordings know the types of package save by their aliases in package client. A gob ignores the names of types.
			fields = append(fields, strings.ReplaceAll(name+" "+field.Type.String(), "save.", "client."))
		}
		return field.IsExported()
	})
	retired := linesOf(t, "testdata/handover-retired.txt")
	for version := uint32(2); version <= handover.Version; version++ {
		file := fmt.Sprintf("testdata/handover-version-%d.txt", version)
		recorded := linesOf(t, file)
		for _, field := range recorded {
			if !slices.Contains(fields, field) && !slices.Contains(retired, strings.Fields(field)[0]) {
				t.Errorf("a program of version %d hands over %s, which would be lost", version, field)
			}
		}
		for _, field := range fields {
			if version == handover.Version && !slices.Contains(recorded, field) {
				t.Errorf("if %s has been released, raise handover.Version and copy it; then add: %s", file, field)
			}
		}
	}
}

func TestAStateThatOnlyAnEarlierReleaseCanServeIsRefused(t *testing.T) {
	for reason, state := range map[string]State{
		"level 3 first": {},
		"has closed it": {LendsPages: true, Originals: []mapped.OriginalState{{}, {Bytes: "page"}}},
		"been mapped":   {LendsPages: true, Originals: []mapped.OriginalState{{IsZero: true}}},
		"pid namespace": {LendsPages: true, Nodes: []nodeState{{FoundOutside: true}}},
	} {
		err := Rehearse(t.Context(), Config{Takeover: &Takeover{State: &state}})
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, and want a refusal with %q", err, reason)
		}
	}
}

func TestALaterStateIsRefused(t *testing.T) {
	file, err := handover.Save(&State{Release: "v1"})
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	saved, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd()))
	var state State
	if err != nil || handover.Read(bytes.NewReader(saved), &state) != nil || state.Release != "v1" {
		t.Fatalf("the state comes back as %+v, %v", state, err)
	}
	saved[3] = byte(handover.Version + 1)
	if err := handover.Read(bytes.NewReader(saved), &state); err == nil || !strings.Contains(err.Error(), "too old") {
		t.Fatalf("the next version's state gives %v", err)
	}
}
