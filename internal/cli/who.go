package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/take"
)

// writer is what 'realmfs who' prints.
type writer struct {
	Host     string      `json:"host"` // Empty if it was not recorded.
	UID      *uint32     `json:"uid"`
	Take     string      `json:"take"`
	Modified time.Time   `json:"modified"`
	Task     string      `json:"task,omitempty"` // It tells the runs of a take's tasks apart.
	Accepted *acceptance `json:"accepted,omitempty"`
	Copied   bool        `json:"copied,omitempty"` // It is the word of a sync or a mirror.
}

type acceptance struct {
	Take   string `json:"take"`
	UID    uint32 `json:"uid"`
	ByHand bool   `json:"by_hand"`
}

func newWho() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "who FILE",
		Short: "Tell which machine, user and take wrote a file last",
		Long: `Tell which machine, user and take last changed the contents of a file, which may be in
a snapshot. Changes of its name, owner, mode or times do not count. The machine and the
user are what the writer's mount reported. Nothing is known of a file that has not been
written since the cluster reached format level 4.`,
		Example: `  realmfs who shots/010/render/beauty.1040.exr
  realmfs who shots/010/.snap/t2/render/beauty.1040.exr --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := findWriter(args[0])
			if err != nil {
				return fmt.Errorf("cannot tell who wrote %s: %w", printable(args[0]), err)
			} else if asJSON {
				return printJSON(cmd, w)
			}
			return printWriter(cmd, w)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func findWriter(path string) (writer, error) {
	path, err := workdir.Resolve(path)
	if err != nil {
		return writer{}, err
	}
	dir, err := control.OpenDir(unix.AT_FDCWD, filepath.Dir(path))
	if err != nil {
		return writer{}, err
	}
	defer dir.Close()
	files, err := control.Files(dir, []string{filepath.Base(path)})
	if err != nil {
		return writer{}, err
	}
	file := files[0]
	if file.Ino == 0 {
		return writer{}, syscall.ENOENT
	} else if !file.IsRegular {
		return writer{}, errors.New("it is not a regular file")
	}
	w := writer{Host: file.Stamp.Host, Modified: time.Unix(0, file.Mtime), Copied: file.Stamp.Copied}
	if file.Stamp.HasUID {
		w.UID = &file.Stamp.UID
	}
	var acceptor string
	if w.Take, acceptor = take.Names(path, file.Provenance); acceptor != "" {
		w.Accepted = &acceptance{acceptor, file.Acceptance.UID, file.Acceptance.ByHand}
	}
	if file.Stamp.Task != 0 {
		w.Task = fmt.Sprintf("%016x", file.Stamp.Task)
	}
	return w, nil
}

func printWriter(cmd *cobra.Command, w writer) error {
	say, flush := newTable(cmd.OutOrStdout())
	user := "-"
	if w.UID != nil {
		user = userName(*w.UID)
	}
	say("Machine:\t%s", harmless(w.Host))
	say("User:\t%s", harmless(user))
	say("Take:\t%s", harmless(w.Take))
	say("Modified:\t%s", w.Modified.Format(time.DateTime))
	if a := w.Accepted; a != nil && a.ByHand {
		say("Accepted:\tfor take %s, by hand, by %s", a.Take, harmless(userName(a.UID)))
	} else if a != nil {
		say("Accepted:\tfor take %s", a.Take)
	}
	if w.Copied {
		say("It is a copy, and all this is of its original.")
	}
	return flush()
}
