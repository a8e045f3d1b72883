package shard

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/namespace"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard hands the history of a name from one of its own files to the next (see displaced.go). For a directory, or
// a file of another shard, the driver of the step fetches that history and writes it into the plan.

// handOnHistories completes the plan of a step across shards.
func (v *remoteView) handOnHistories(plan *namespace.Plan, step *pb.Step) error {
	for _, shard := range plan.Shards() {
		isOwnFile := func(ino uint64) bool { return !realm.Ino(ino).IsDir() && realm.Ino(ino).Shard() == shard }
		for _, edit := range plan.Parts[shard].Entries {
			if v.level < level.Four { // A prepared part is stored.
				edit.Entry.Tag = 0
			}
			var err error
			leaves, comes := edit.Was != 0, edit.Entry.Type != 0
			isFinal := leaves && !comes && getsFinalName(plan, edit)
			if isFinal {
				linkOf(plan, edit.Was).GetsFinalName = true
			}
			switch {
			case isFinal && v.level < level.Four:
				edit.Leaves = &pb.Vacancy{}
			case (!leaves || isOwnFile(edit.Was)) && (!comes || isOwnFile(edit.Entry.Ino)), leaves && edit.Was == edit.Entry.Ino:
			case !comes:
				edit.Leaves, err = v.leftBy(edit, plan, step.Time)
			case edit.Entry.Ino == 0:
				var vacancy *pb.Vacancy
				vacancy, err = v.leftBy(edit, plan, step.Time)
				follow(v.level, plan.Made, vacancy, step.Time)
				if edit.Entry.Type == syscall.S_IFDIR {
					addForerunners(plan.Made, 0, vacancy.GetForerunners()...)
				}
			case v.level < level.Four && leaves && !realm.Ino(edit.Was).IsDir() && !realm.Ino(edit.Entry.Ino).IsDir():
				linkOf(plan, edit.Entry.Ino).Replaced, err = v.counts(realm.Ino(edit.Was))
			default:
				linkOf(plan, edit.Entry.Ino).Follows, err = v.leftBy(edit, plan, step.Time)
			}
			if err == nil && realm.Ino(edit.Was).IsDir() && edit.Was != edit.Entry.Ino && linkOf(plan, edit.Was).To != 0 {
				linkOf(plan, edit.Was).TakesAlong, err = v.forerunnersAbove(edit)
			}
			if err != nil && !errors.Is(err, syscall.ESTALE) { // If an inode has gone, the shards find the plan outdated.
				return err
			}
		}
	}
	return nil
}

func linkOf(plan *namespace.Plan, ino uint64) *pb.Part_LinkEdit {
	links := plan.Parts[realm.Ino(ino).Shard()].Links
	return links[slices.IndexFunc(links, func(link *pb.Part_LinkEdit) bool { return link.Ino == ino })]
}

// getsFinalName reports whether what leaves an edit's name is neither removed nor put aside.
func getsFinalName(plan *namespace.Plan, edit *pb.Part_EntryEdit) bool {
	link := linkOf(plan, edit.Was)
	return link.To != 0 && !bytes.Contains(link.Name, edit.Entry.Name)
}

// counts returns what countRewrite needs of a file. Its indexes mean nothing on another shard.
func (v *remoteView) counts(ino realm.Ino) (*pb.Inode, error) {
	file, err := v.Inode(ino)
	return &pb.Inode{
		Mode: file.GetMode(), Size: file.GetSize(), Abandoned: file.GetAbandoned(),
		Mtime: file.GetMtime(), WrittenMtime: file.GetWrittenMtime(), PreviousMtime: file.GetPreviousMtime(), EarlierSize: file.GetEarlierSize(),
		Rewrites: file.GetRewrites(), ReplacedSize: file.GetReplacedSize(), Removals: file.GetRemovals(), RemovedTime: file.GetRemovedTime(),
	}, err
}

// leftBy returns what the last occupant of an edit's name leaves to the next.
func (v *remoteView) leftBy(edit *pb.Part_EntryEdit, plan *namespace.Plan, time int64) (*pb.Vacancy, error) {
	ask := func(ino uint64, name []byte) (*pb.Vacancy, error) {
		return wire.Vacancy.Ask(v.ctx, v.router, realm.Ino(ino).Shard(), &pb.VacancyRequest{Header: v.header(realm.Ino(ino)), Ino: ino, Name: name})
	}
	if edit.Was == 0 {
		return ask(edit.Dir, edit.Entry.Name)
	}
	vacancy, err := ask(edit.Was, nil)
	if err != nil {
		return nil, err
	}
	link := linkOf(plan, edit.Was)
	isPutAside := link.To != 0 && realm.Ino(edit.Was).IsDir() // With all its files, and with its past.
	if isPutAside {
		vacancy.Forerunners = nil
	}
	if v.level >= level.Four {
		// A directory that moves alone has emptied was a staging name, as a file that is renamed was.
		vacancy.Renamed = link.To == 0 && vacancy.MovedOut || link.To != 0 && edit.Entry.Type == 0 && !areRelated(edit.Entry.Name, link.Name)
		if vacancy.Displaced == unknownTime {
			vacancy.Displaced = time
		}
	} else if isPutAside {
		vacancy.Removals, vacancy.Size = vacancy.OwnRemovals+1, math.MaxUint64
	}
	vacancy.MovedOut, vacancy.Time = vacancy.MovedOut || link.To != 0, time
	return vacancy, nil
}

func (l *leader) vacancy(ctx context.Context, request *pb.VacancyRequest) (*pb.Vacancy, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	var vacancy *pb.Vacancy
	l.group.View(func(state pebble.Reader) {
		m := l.machine
		if len(request.Name) > 0 {
			vacancy = kv.Get[pb.Vacancy](state, m.keys.vacancies.Uint(request.Ino).Bytes(request.Name))
		} else if inode := m.records.Read(state).Inode(realm.Ino(request.Ino), realm.Live); inode != nil && realm.Ino(inode.Ino).IsDir() {
			vacancy = m.vacancyOfDir(state, inode)
		} else if m.level() >= level.Four {
			vacancy = leftByFile(inode)
		} else {
			vacancy = vacancyOf(inode)
		}
	})
	if vacancy == nil {
		return &pb.Vacancy{}, nil
	}
	vacancy.WrittenIndex = 0 // It means nothing on another shard.
	return vacancy, nil
}

func (m *Machine) vacancyOfDir(state pebble.Reader, dir *pb.Inode) (vacancy *pb.Vacancy) {
	if m.level() >= level.Four {
		vacancy = m.leftByDir(state, dir)
	} else {
		vacancy = m.countsOfDir(state, dir)
	}
	vacancy.MovedOut = m.wasVacated(state, dir)
	vacancy.Forerunners = forerunnersLeftBy(m.records.Read(state), dir, vacancy.MovedOut)
	return vacancy
}

// follow gives an inode what another shard has remembered of its new name. The vacancy may be nil or empty.
func follow(at level.Level, inode *pb.Inode, vacancy *pb.Vacancy, now int64) {
	switch {
	case vacancy.GetIno() == 0:
	case at >= level.Four:
		inherit(inode, vacancy, now)
	default:
		takeRemoteCounts(inode, vacancy)
	}
}

// dropVacancy keeps a name that a rollback gives to a directory from handing on what an earlier one has left.
func (u *update) dropVacancy(job *pb.Restore, edit *pb.Edit_Name) {
	if job.ListsForerunners && job.Undo != nil && realm.Ino(edit.Entry.Ino).IsDir() {
		kv.Delete(u.state, u.keys.vacancies.Uint(edit.Dir).Bytes(edit.Entry.Name))
	}
}
