package cli

import (
	"regexp"
	"strings"
)

// assignment matches a comment or an assignment in one of systemd's environment files. A value goes
// on after a backslash at the end of a line, and within quotes that it begins with.
var assignment = regexp.MustCompile(`(?m)^[ \t]*(?:[#;].*|(\w+)[ \t]*=[ \t]*((?:"(?:\\(?s:.)|[^"])*"|'[^']*')?(?:\\(?s:.)|.)*))`)

// metasIn returns the last value of METAS in such a file.
func metasIn(text string) (metas []string) {
	for _, match := range assignment.FindAllStringSubmatch(strings.ReplaceAll(text, "\r\n", "\n"), -1) {
		if match[1] == "METAS" {
			metas = splitMetas(strings.ReplaceAll(match[2], "\\\n", ""))
		}
	}
	return metas
}
