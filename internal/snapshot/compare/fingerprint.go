package compare

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// FingerprintSize is the length of a fingerprint.
const FingerprintSize = sha256.Size

// Fingerprint sums up all that a rollback to the old tree would take back. Two comparisons with
// one old tree have the same fingerprint only if their new trees differ from it in the same
// names, and those lead to the same contents. Leases do not count.
func (c *Comparison) Fingerprint(ctx context.Context) ([]byte, error) {
	sum, times := sha256.New(), sha256.New()
	err := c.Gone(ctx, func(e Edge) error {
		describe(sum, "gone", e, nil)
		return nil
	})
	if err == nil {
		err = c.Came(ctx, func(e Edge) error {
			inode, err := c.New.Target(ctx, e)
			describe(sum, "came", e, inode)
			fmt.Fprintln(times, e.Ino, inode.GetMtime())
			return err
		})
	}
	if err == nil {
		err = c.Stayed(ctx, func(e Edge) error {
			describe(sum, "altered", e, c.Rewritten[e.Ino].GetNow())
			return nil
		})
	}
	for _, dir := range c.Dirs {
		pair := c.Rewritten[dir]
		if !SameAccess(pair.Was, pair.Now) {
			describe(sum, "altered", Edge{Ino: dir}, pair.Now)
		}
		if pair.Was.GetMtime() != pair.Now.GetMtime() {
			fmt.Fprintln(times, dir, pair.Now.GetMtime())
		}
	}
	times.Write(sum.Sum(nil))
	return times.Sum(nil), err
}

// Expect fails with wire.ErrChanged unless the comparison has a fingerprint, or that is empty.
func (c *Comparison) Expect(ctx context.Context, expected []byte) error {
	if len(expected) == 0 {
		return nil
	}
	actual, err := c.Fingerprint(ctx)
	if err == nil && !bytes.Equal(actual, expected) {
		return wire.ErrChanged
	}
	return err
}

func describe(w io.Writer, kind string, e Edge, inode *pb.Inode) {
	fmt.Fprintf(w, "\n%s %d %q %d %o %d %d", kind, e.Dir, e.Name, e.Ino, inode.GetMode(), inode.GetUid(), inode.GetGid())
	if !e.IsDir() {
		fmt.Fprintf(w, " %d %d %d", inode.GetGeneration(), inode.GetSize(), inode.GetMtime())
	}
	fmt.Fprintf(w, " %q %q", inode.GetAccessAcl(), inode.GetDefaultAcl())
	for _, attribute := range inode.GetXattrs() {
		fmt.Fprintf(w, " %q %q", attribute.Name, attribute.Value)
	}
}
