package sim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
)

// savers are the threads of one client. Each file holds the number of its write among all of theirs.
type savers struct {
	fs *client.FS

	mu        sync.Mutex
	issued    int
	confirmed []int
}

func (s *savers) save(ctx context.Context, path string, turn chan struct{}) error {
	file, err := s.fs.Open(ctx, path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	turn <- struct{}{}
	s.issued++
	number := s.issued
	// Some files are too large to travel in the commit.
	_, err = file.Append(ctx, fmt.Appendf(nil, "%0*d", 8+number%2*20000, number))
	<-turn
	if err == nil {
		err = file.Close(ctx)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.confirmed = append(s.confirmed, number)
	return err
}

// numbersIn returns what the files of a snapshot of the top directory hold, in order.
func (s supervised) numbersIn(snapshot string, dirs []string) (numbers []int) {
	for _, dir := range dirs {
		entries, err := s.b.ReadDir(s.ctx, ".snap/"+snapshot+"/"+dir)
		s.must(err)
		for _, entry := range entries {
			contents, err := s.b.ReadFile(s.ctx, ".snap/"+snapshot+"/"+dir+"/"+entry.Name)
			s.must(err)
			if len(contents) > 0 {
				number, err := strconv.Atoi(string(contents))
				s.must(err)
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return numbers
}

func TestManyThreadsOnSeveralShardsShareCommitsAndKeepTheirOrder(t *testing.T) {
	const threads, saves, snapshots = 24, 8, 6
	supervise(t, func(s supervised) {
		writer, turn := s.Connect("writer"), make(chan struct{}, 1)
		all := &savers{fs: writer.FS()}
		dirs := []string{"d0", "d1", "d2", "d3"}
		for _, dir := range dirs {
			s.must(s.a.Mkdir(s.ctx, dir, 0o755))
		}
		var saving errgroup.Group
		for thread := range threads {
			saving.Go(func() (err error) {
				for i := 0; i < saves && err == nil; i++ {
					err = all.save(s.ctx, fmt.Sprint(dirs[thread%len(dirs)], "/", thread, ".", i), turn)
				}
				return err
			})
		}
		latest := map[string]int{} // The last write that was confirmed before each snapshot.
		for i := range snapshots {
			time.Sleep(5 * time.Millisecond)
			if i == snapshots/2 {
				s.Metas[0].CutPower(1)
				s.Metas[0].Start()
			}
			all.mu.Lock()
			latest[fmt.Sprint(i)] = slices.Max(append([]int{0}, all.confirmed...))
			all.mu.Unlock()
			s.snapshot("", fmt.Sprint(i))
		}
		s.must(saving.Wait())

		partial := 0
		for name, confirmed := range latest {
			numbers := s.numbersIn(name, dirs)
			if len(numbers) < confirmed || len(numbers) > 0 && numbers[len(numbers)-1] != len(numbers) {
				t.Errorf("snapshot %s, taken after write %d was confirmed, has the writes %v", name, confirmed, numbers)
			}
			if len(numbers) > 0 && len(numbers) < threads*saves {
				partial++
			}
		}
		if joined := writer.Counters().CrossShardSteps; partial == 0 || joined == 0 {
			t.Errorf("%d snapshots fell among the saves, of which %d steps were joined across shards", partial, joined)
		}
	})
}
