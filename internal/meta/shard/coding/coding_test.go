package coding

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var width = placement.Width{Data: 10, Parity: 3}

// idleShard has files of ten objects with 100 bytes each. Every fifth file is young.
type idleShard struct{ State }

func newIdleShard(t testing.TB, files uint64) *idleShard {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	state := kv.NewState(db)
	all := records.Load(state, kv.Key("r"), 1)
	w := all.Write(state, 1)
	for serial := range files {
		file := &pb.Inode{Ino: uint64(realm.FileIno(1, serial+1)), Links: 1}
		if serial%5 == 0 {
			file.Ctime = time.Now().UnixNano()
		}
		for index := range uint64(10) {
			w.SetObject(file, &pb.Object{Index: index, Length: 100, Version: &pb.Version{Group: 1, Shard: 1, Session: 2, Number: 10*serial + index + 1}})
		}
		w.Put(file)
	}
	policy := &pb.Coding{Enabled: true, AfterNanoseconds: int64(time.Hour), DataColumns: 10, ParityColumns: 3, Changed: 1}
	cluster := &placement.Map{Coding: policy}
	for domain := range width.Columns() {
		cluster.Stores = append(cluster.Stores, &pb.Store{Domain: strconv.Itoa(domain)})
	}
	return &idleShard{State{
		Reader: all.Read(state), Cluster: cluster, Serving: true, Committable: func(*pb.Version) bool { return false },
	}}
}

func (s *idleShard) View(use func(State))                      { use(s.State) }
func (*idleShard) GiveUp(context.Context, []*pb.Version) error { return nil }

func (*idleShard) Propose(context.Context, *pb.StripeCommand) error { return nil }

// There are no stores, so all that is cold must stay in the backlog.
func TestAPassMeetsEachRecordOnceAcrossPagesAndWindows(t *testing.T) {
	c := New(1, newIdleShard(t, 1000), nil, slog.Default())
	if backlog := c.Status().Backlog; backlog != 1 {
		t.Errorf("before any pass, the backlog is %d", backlog)
	}
	c.nextPass().run(t.Context())
	if backlog, young := c.Status().Backlog, c.done.young.coldAfter(time.Hour); backlog != 800*1000 || young != 200*1000 {
		t.Errorf("%d bytes are cold, and %d are young", backlog, young)
	}
}

func stripeOf(dead int, lengths ...uint32) *pb.Stripe {
	stripe := &pb.Stripe{Set: 1, DataColumns: 10, ParityColumns: 3}
	for i, length := range lengths {
		stripe.Entries = append(stripe.Entries, &pb.Stripe_Entry{Version: &pb.Version{}, Length: length, Dead: i < dead})
	}
	return stripe
}

func TestOnlyTheEmptiestStripesMoveAndNoMoreThanMust(t *testing.T) {
	var survey stripeSurvey
	var stripes []weighed
	for _, dead := range slices.Concat(make([]int, 10), []int{1, 9, 1, 2, 5, 2}) {
		stripes = append(stripes, weigh(stripeOf(dead, slices.Repeat([]uint32{1000}, 10)...), nil, width))
		survey.add(stripes[len(stripes)-1])
	}
	survey.setQuotas(maxDead)
	var freed []int64
	for _, w := range stripes {
		if survey.choose(w) {
			freed = append(freed, w.dead)
		}
	}
	if !slices.Equal(freed, []int64{9000, 5000}) {
		t.Errorf("stripes with %v dead bytes are chosen", freed)
	}
}

func TestLooseStripesAreMergedOnlyIfThatSavesRoom(t *testing.T) {
	short, uneven := weigh(stripeOf(0, 1000, 1000), nil, width), weigh(stripeOf(0, 1000, 9, 8, 7, 6, 5, 4, 3, 2, 1), nil, width)
	merged := merge([]weighed{short, uneven}, width)
	if !short.loose || !uneven.loose || len(merged) != 2 || merged[1][0].Length != 2 {
		t.Fatalf("the stripes become %v", merged)
	}
	again := []weighed{weigh(stripeOf(0, 1000, 1000, 1000, 9, 8, 7, 6, 5, 4, 3), nil, width), weigh(stripeOf(0, 2, 1), nil, width)}
	if merge(again, width) != nil {
		t.Error("they are merged again and again")
	}
}
