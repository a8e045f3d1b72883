package faults

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
)

// auditReaders grows with the cores, as does what the load leaves to be read. Each reader
// keeps about two busy. More than two for a mount would slow each reading, which has a limit too.
func auditReaders() int { return min(max(1, runtime.GOMAXPROCS(0)/2), 2*mounts) }

// finally runs one of the last steps on the mounts, and raises an alarm if it fails or is late.
func (r *rig) finally(ctx context.Context, args ...string) bool {
	limited, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	state := make(chan string, 1)
	spare := context.AfterFunc(limited, func() { state <- r.describeState(ctx) })
	began := time.Now()
	err := r.onMounts(limited, args...).Run()
	took, atLimit := time.Since(began).Round(time.Second), ""
	if !spare() {
		atLimit = <-state
	}
	if err == nil {
		r.say("the final %s took %v of %v", args[0], took, healLimit)
	} else if ctx.Err() == nil {
		r.alarm(recovery, "the final %s failed after %v: %v%s", args[0], took, err, atLimit)
	}
	return err == nil
}

// describeState tells a slow step from one that hangs, and says what that waits for.
func (r *rig) describeState(ctx context.Context) string {
	var text strings.Builder
	events, _ := history.ReadFiles(r.record("audit")) // There may be none yet.
	fmt.Fprintf(&text, "\nAt its limit the audit had recorded %d calls", len(events))
	if len(events) > 0 {
		last := events[len(events)-1]
		fmt.Fprintf(&text, ", the last %v ago: %v", time.Duration(r.recorder.Now()-max(last.Start, last.End)).Round(time.Millisecond), last)
	}
	for _, node := range r.Nodes(local.Mount) {
		stacks, err := r.saveStacks(ctx, node)
		if err != nil {
			fmt.Fprintf(&text, "\n%s gave no stacks: %v", node, err)
		}
		for _, request := range requestsIn(stacks) {
			fmt.Fprintf(&text, "\n%s is in %s", node, request)
		}
	}
	for _, node := range r.Nodes(local.Meta, local.Store) {
		_, _ = r.saveStacks(ctx, node) // They are only for whoever has the directory.
	}
	for _, node := range r.Nodes() {
		fmt.Fprintf(&text, "\n%s last logged: %.200s", node, r.LogTail(node, 1))
	}
	return text.String()
}

// saveStacks leaves those of a node's goroutines beside its log.
func (r *rig) saveStacks(ctx context.Context, node local.Node) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.HTTPAddress(node)+"/debug/pprof/goroutine?debug=2", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	stacks, err := io.ReadAll(response.Body)
	if err != nil {
		return "", err
	}
	return string(stacks), os.WriteFile(r.LogPath(node)+".stacks", stacks, 0o644)
}

var ourFunction = regexp.MustCompile(`(?m)^github.com/realmfs/realmfs/(?:\w+/)*(.+)\(.*\)$`)

// requestsIn gives a line to each of the first goroutines that serve a request of the kernel.
func requestsIn(stacks string) (lines []string) {
	for stack := range strings.SplitSeq(stacks, "\n\n") {
		var functions []string
		for _, match := range ourFunction.FindAllStringSubmatch(stack, 6) {
			functions = append(functions, match[1])
		}
		if heading, _, _ := strings.Cut(stack, "\n"); strings.Contains(stack, ").handleRequest(") && len(lines) < 3 {
			lines = append(lines, heading+" "+strings.Join(functions, " < "))
		}
	}
	return lines
}
