package mount

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/mount/pagecache"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// A write does not wait to drop a page whose read is stalled, so that read must clear the write's note.
func TestMappedWritesCountInAPageThatIsReadAfterAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := sim.Start(t, sim.Options{}).Connect("a").FS().Open(t.Context(), "log", os.O_CREATE|os.O_RDWR, 0o644)
		if err != nil {
			t.Fatal(err)
		}
		n, page := &node{}, make([]byte, spans.PageSize)
		r := request{fileSystem: &fileSystem{kernel: new(device.Device)}, ctx: t.Context(), node: n}
		n.mapped.Open()
		r.mappings.Add(&n.mapped, nil)
		// The kernel takes the empty file to have a byte, so the first try stalls. An append comes meanwhile.
		n.pages = pagecache.New(t.Context(), appendingInode{file: file, node: n}, 1)
		if read, err := r.readPages(file, page, 0); read != 1 || err != nil {
			t.Fatal(read, err)
		}

		saved := make([]byte, 1)
		err = n.mapped.WriteBack(t.Context(), file, 0, []byte("m"), func(spans.Span) {})
		_, readErr := file.ReadAt(t.Context(), saved, 0)
		if err := errors.Join(err, readErr); err != nil || string(saved) != "m" {
			t.Errorf("after a mapped write of m the file has %q: %v", saved, err)
		}
	})
}

// appendingInode appends a byte when a stalled read looks at the file.
type appendingInode struct {
	pagecache.Inode
	file *client.File
	node *node
}

func (i appendingInode) Stat(ctx context.Context) (client.Attr, error) {
	if _, err := i.file.Write(ctx, client.Write{Data: []byte("a")}); err != nil {
		return client.Attr{}, err
	}
	i.node.mapped.Overwrite(spans.Of(0, 1))
	return i.file.Stat(ctx, client.Recent)
}
