package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func (r *rig) credentialFile(name string) string { return filepath.Join(r.Dir, name+".pem") }

func (r *rig) issue(holder credential.Holder) error {
	authority, err := credential.LoadAuthority(r.Authority())
	if err == nil {
		grant := credential.Grant{Holder: holder, Paths: slices.Repeat([]string{"/"}, len(holder.Subtrees))}
		_, err = authority.Issue(grant, r.credentialFile(holder.Name))
	}
	return err
}

// limitMounts leaves the first mount an administrator, since it sets quotas. The others
// get the least role that the load needs, and the last two have every path checked too.
func (r *rig) limitMounts() (err error) {
	holders := []credential.Holder{
		{Role: credential.Administrator},
		{Role: credential.Supervisor},
		{Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Root}},
		{Role: credential.Render, Subtrees: []realm.Ino{realm.Root}},
	}
	for i, node := range r.Nodes(local.Mount) {
		holders[i].Name = node.String()
		err = errors.Join(err, r.issue(holders[i]))
	}
	return err
}

// revokeInTurn issues one credential after another and revokes it, whatever faults are
// under way. It keeps calling the servers with all of them.
func (r *rig) revokeInTurn(ctx context.Context) {
	random := rand.New(rand.NewPCG(r.config.Seed, 1))
	var names []string
	for ctx.Err() == nil {
		name := fmt.Sprint("thief", len(names))
		names = append(names, name)
		err := r.issue(credential.Holder{Name: name, Role: credential.Render})
		if err == nil {
			err = r.revoke(ctx, random, names)
		}
		if err != nil {
			r.must(err)
			return
		}
	}
}

// revoke revokes the last of some credentials, which has connections open then.
func (r *rig) revoke(ctx context.Context, random *rand.Rand, names []string) error {
	name := names[len(names)-1]
	connected, err := transport.Open(r.credentialFile(name))
	if err != nil {
		return err
	}
	defer connected.Close()
	r.knock(ctx, connected, name)
	for revoked := false; !revoked && ctx.Err() == nil; sleep(ctx, 300*time.Millisecond) {
		e := &history.Event{Kind: history.Revoke, Name: name, Start: r.recorder.Now()}
		if err := r.command(ctx, "credential", "revoke", name); err != nil {
			e.Err = err.Error()
		}
		e.End, revoked = r.recorder.Now(), e.Err == ""
		r.recorder.Add(e)
	}
	for i := 0; i < 15 && ctx.Err() == nil; i++ {
		earlier := pick(random, names)
		fresh, err := transport.Open(r.credentialFile(earlier))
		if err != nil {
			return err
		}
		r.knock(ctx, connected, name)
		r.knock(ctx, fresh, earlier)
		fresh.Close()
		sleep(ctx, time.Second)
	}
	return nil
}

// knock calls every server. No partition is in its way.
func (r *rig) knock(ctx context.Context, network wire.Network, name string) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range r.Nodes(local.Meta, local.Store) {
		calls.Go(func() {
			e := &history.Event{Kind: history.Knock, Name: name, Nodes: []string{node.String()}, Start: r.recorder.Now()}
			if _, err := wire.Hello.Call(ctx, wire.NewNode(network), r.Address(node), &pb.Empty{}); err == nil {
				e.Data = history.Admitted
			} else if errors.Is(err, syscall.EKEYREVOKED) {
				e.Data = history.Refused
			}
			e.End = r.recorder.Now()
			r.recorder.Add(e)
		})
	}
	calls.Wait()
}
