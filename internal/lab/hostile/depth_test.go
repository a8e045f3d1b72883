package hostile

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// shotDepth is how far the shot is below the root.
const shotDepth = 2

func at(dir client.Node, name string) client.Place { return client.Place{Dir: dir, Name: name} }

func (s *studio) mkdir(parent client.Node, name string) (client.Node, error) {
	attr, err := s.owner.Make(s.ctx, at(parent, name), client.Spec{Mode: syscall.S_IFDIR | 0o777})
	return attr.Node, err
}

// chain makes so many directories, each in the one before, and returns them. The first
// has the given name, and the others are called "d".
func (s *studio) chain(parent client.Node, name string, levels int) (dirs []client.Node) {
	s.t.Helper()
	for range levels {
		dir, err := s.mkdir(parent, name)
		s.ok(err)
		dirs, parent, name = append(dirs, dir), dir, "d"
	}
	return dirs
}

// descend follows the name "d" for as long as it can, and returns the directories on the way.
func (s *studio) descend(dir client.Node) (dirs []client.Node) {
	for {
		attr, err := s.owner.Lookup(s.ctx, at(dir, "d"))
		if err != nil {
			return dirs
		}
		dir, dirs = attr.Node, append(dirs, attr.Node)
	}
}

// deepest makes a chain in the shot that reaches the limit. The directory at index i has
// room for i more levels. Most are clones of the first few, which is quicker than mkdir.
func (s *studio) deepest() (room []client.Node) {
	const pieces = 31
	dirs := s.chain(s.ref(shot), "d", (realm.MaxDepth-shotDepth)/pieces)
	taken := s.snapshot(shot+"/d", "s")
	for range pieces - 1 {
		bottom := dirs[len(dirs)-1]
		s.ok(s.owner.Clone(s.ctx, at(dirs[0], ""), taken, at(bottom, "d"), client.RestoreOptions{}))
		dirs = append(dirs, s.descend(bottom)...)
	}
	slices.Reverse(dirs)
	return dirs
}

// One test has all the cases, since the chain takes a while to make.
func TestNoDirectoryGetsDeeperThanTheLimit(t *testing.T) {
	inStudio(t, func(s *studio) {
		room := s.deepest()
		s.refused("mkdir", second(s.mkdir(room[0], "d")), syscall.ENAMETOOLONG)
		s.renamesKeepTheLimit(room)
		s.racingRenamesKeepTheLimit(room)
		s.clonesKeepTheLimit(room)
		s.rollbacksKeepTheLimit(room)
		s.allWorksAtTheBottom(room[0])
		s.ok(sim.Await(s.ctx, s.NoRestores))
		s.sound()
	})
}

func (s *studio) renamesKeepTheLimit(room []client.Node) {
	top := s.ref(shot)
	tall := s.chain(top, "tall", 3)
	s.refused("rename", s.owner.Rename(s.ctx, at(top, "tall"), at(room[2], "tall"), 0), syscall.ENAMETOOLONG)
	s.refused("exchange", s.owner.Rename(s.ctx, at(room[1], "d"), at(top, "tall"), client.Exchange), syscall.ENAMETOOLONG)

	// A tree is as tall as its tallest branch is now, whatever it once had.
	s.chain(tall[0], "twin", 2)
	s.ok(s.owner.Remove(s.ctx, at(tall[1], "d"), true))
	s.refused("rename with one tall branch left", s.owner.Rename(s.ctx, at(top, "tall"), at(room[2], "tall"), 0), syscall.ENAMETOOLONG)
	s.ok(s.owner.Rename(s.ctx, at(tall[0], "twin"), at(top, "twin"), 0), s.owner.Rename(s.ctx, at(top, "tall"), at(room[2], "tall"), 0))
}

// Either rename alone is within the limit.
func (s *studio) racingRenamesKeepTheLimit(room []client.Node) {
	top := s.ref(shot)
	upper := s.chain(top, "upper", 2)
	s.chain(top, "lower", 2)
	moves := []*pb.Rename{
		{From: s.place(shot, "upper"), To: &pb.Place{Dir: room[3].Ino, Name: []byte("upper")}},
		{From: s.place(shot, "lower"), To: &pb.Place{Dir: upper[1].Ino, Name: []byte("lower")}},
	}
	failures := make([]error, len(moves))
	var racing sync.WaitGroup
	for i, move := range moves {
		a := s.attacker(fmt.Sprint("racer", i), s.holder(credential.Render, shot))
		racing.Go(func() { _, failures[i] = a.commit(&pb.Step{Op: &pb.Step_Rename{Rename: move}}) })
	}
	racing.Wait()
	if failures[0] == nil {
		failures[0], failures[1] = failures[1], failures[0]
	}
	s.refused("the second of two renames", failures[0], syscall.ENAMETOOLONG)
	s.ok(failures[1])
}

func (s *studio) clonesKeepTheLimit(room []client.Node) {
	source := s.chain(s.ref(shot), "source", 3)[0]
	s.ok(s.fs.WriteFile(s.ctx, shot+"/source/d/d/file", []byte("data")))
	taken := s.snapshot(shot+"/source", "s")
	s.refused("clone", s.owner.Clone(s.ctx, at(source, ""), taken, at(room[2], "copy"), client.RestoreOptions{}), syscall.ENAMETOOLONG)
	s.refused("finding that clone", second(s.owner.Lookup(s.ctx, at(room[2], "copy"))), syscall.ENOENT)
	s.ok(s.owner.Clone(s.ctx, at(source, ""), taken, at(room[3], "copy"), client.RestoreOptions{}))
	s.refused("moving the clone down", s.owner.Rename(s.ctx, at(room[3], "copy"), at(room[2], "copy"), 0), syscall.ENAMETOOLONG)
}

func (s *studio) rollbacksKeepTheLimit(room []client.Node) {
	top := s.ref(shot)
	dirs := s.chain(top, "shrunk", 3)
	taken := s.snapshot(shot+"/shrunk", "s")
	s.ok(s.owner.Remove(s.ctx, at(dirs[1], "d"), true), s.owner.Rename(s.ctx, at(top, "shrunk"), at(room[2], "shrunk"), 0))
	s.refused("rollback", second(s.owner.Rollback(s.ctx, at(dirs[0], ""), taken, client.RestoreOptions{})), syscall.ENAMETOOLONG)

	// A directory that must move back down has grown, but the rollback also takes that away.
	s.ok(s.owner.Rename(s.ctx, at(room[2], "shrunk"), at(room[3], "shrunk"), 0))
	s.ok(second(s.owner.Rollback(s.ctx, at(dirs[0], ""), taken, client.RestoreOptions{})))
	taken, err := s.owner.CreateSnapshot(s.ctx, dirs[0], "again", client.SnapshotOptions{})
	s.ok(err, s.owner.Rename(s.ctx, at(dirs[1], "d"), at(dirs[0], "raised"), 0))
	raised, err := s.owner.Lookup(s.ctx, at(dirs[0], "raised"))
	s.ok(err, second(s.mkdir(raised.Node, "grown")))
	s.ok(second(s.owner.Rollback(s.ctx, at(dirs[0], ""), taken, client.RestoreOptions{})))
}

func (s *studio) allWorksAtTheBottom(bottom client.Node) {
	top := s.ref(shot)
	s.ok(s.owner.SetQuota(s.ctx, top, 1<<30, 0))
	before := s.snapshot(shot, "before")
	s.ok(second(s.owner.Make(s.ctx, at(bottom, "file"), client.Spec{Mode: syscall.S_IFREG | 0o666})))
	changes, err := s.owner.Diff(s.ctx, at(top, ""), before.Sequence, 0, client.DiffOptions{})
	if s.ok(err); len(changes) != 1 {
		s.t.Errorf("the diff has %d lines, not one", len(changes))
	}
	s.ok(second(s.owner.Rollback(s.ctx, at(top, ""), before, client.RestoreOptions{})))
	s.refused("finding the file", second(s.owner.Lookup(s.ctx, at(bottom, "file"))), syscall.ENOENT)
	s.ok(s.owner.DeleteSnapshot(s.ctx, top, "before"))
}
