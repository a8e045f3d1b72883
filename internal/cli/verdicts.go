package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// The commands that pipelines call keep the status 1 for a verdict, so that a script can tell an unsafe shot from a misspelt name.

const (
	statusOfVerdict = 1
	statusOfError   = 2
)

// keepsVerdictsApart is the key of a command's annotation. It holds for the commands below too.
const keepsVerdictsApart = "keeps verdicts apart"

// verdict says that frames are not complete, or a take is not safe. It is no failure to find that out.
type verdict struct{ error }

func (v verdict) Unwrap() error { return v.error }

func isVerdict(err error) bool {
	_, is := errors.AsType[verdict](err)
	return is
}

func forPipelines(cmd *cobra.Command) *cobra.Command {
	cmd.Annotations = map[string]string{keepsVerdictsApart: "yes"}
	return cmd
}

func isForPipelines(cmd *cobra.Command) bool {
	return cmd != nil && (cmd.Annotations[keepsVerdictsApart] != "" || isForPipelines(cmd.Parent()))
}

// reportToPipeline returns the status of a failed command. With --json, it sees to it that one value is printed.
func reportToPipeline(cmd *cobra.Command, args []string, err error) int {
	if asksForJSON(args) && !printedJSON.Load() {
		_ = printJSON(cmd, map[string]string{"error": err.Error()}) // The status says enough.
	}
	if isVerdict(err) {
		return statusOfVerdict
	}
	return statusOfError
}

// asksForJSON goes by the words, since the flags after a bad one are not parsed.
func asksForJSON(args []string) (asks bool) {
	for _, word := range args {
		if word == "--" {
			break
		} else if name, value, hasValue := strings.Cut(word, "="); name == "--json" {
			isTrue, _ := strconv.ParseBool(value)
			asks = isTrue || !hasValue
		}
	}
	return asks
}
