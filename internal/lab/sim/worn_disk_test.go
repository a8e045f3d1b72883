package sim

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire"
)

// wornDisk is a store's disk on which reading file data takes time, and which can die.
type wornDisk struct {
	vfs.FS
	dead atomic.Bool
	slow atomic.Int64 // How long a read of a segment takes.
}

type wornFile struct {
	vfs.File
	disk    *wornDisk
	segment bool
}

func (d *wornDisk) wrap(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if strings.Contains(name, "MANIFEST") { // Pebble would end the test's process.
		return file, nil
	}
	return &wornFile{file, d, strings.HasSuffix(name, ".seg")}, nil
}

func (d *wornDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.wrap(name, file, err)
}

func (d *wornDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrap(name, file, err)
}

func (d *wornDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, file, err)
}

func (f *wornFile) failure() error {
	if f.disk.dead.Load() {
		return syscall.EIO
	}
	return nil
}

func (f *wornFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.failure(); err != nil {
		return 0, err
	}
	if f.segment {
		time.Sleep(time.Duration(f.disk.slow.Load()))
	}
	return f.File.ReadAt(p, offset)
}

func (f *wornFile) Sync() error     { return cmp.Or(f.failure(), f.File.Sync()) }
func (f *wornFile) SyncData() error { return cmp.Or(f.failure(), f.File.SyncData()) }

// wear restarts a store on a wornDisk. If it exits, it stays down.
func wear(server *Server, worn *wornDisk) {
	server.Stop()
	server.run = func(ctx context.Context, name string, network wire.Network, disk *simdisk.Disk) error {
		worn.FS = disk
		err := store.Run(ctx, store.Config{
			Network: network, FS: worn, Dir: "/data", Listen: name + ":7200", Advertise: name + ":7200",
			Domain: name, Metas: Names(server.cluster.Metas), Log: server.cluster.logger(name),
		})
		<-ctx.Done()
		return err
	}
	server.Start()
}
