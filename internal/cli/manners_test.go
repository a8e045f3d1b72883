package cli

import (
	"context"
	"io"
	"testing"
)

// Only attend can end a command that waits in a system call, and it leaves its notice in the context.
func TestCommandsThatAskAMountCanBeSignalled(t *testing.T) {
	for _, args := range [][]string{
		{"snapshot", "list", "."}, {"quota", "get", "."}, {"quota", "list", "."}, {"quota", "remove", "."}, {"quota", "set", ".", "--bytes", "1G"},
	} {
		root := newRoot()
		root.SetArgs(args)
		root.SetOut(io.Discard)
		if cmd, _ := root.ExecuteContextC(context.Background()); cmd.Context().Value(noticeKey{}) == nil {
			t.Errorf("%q would outlive a signal", args)
		}
	}
}
