package control

import (
	"slices"

	"github.com/realmfs/realmfs/client"
)

const (
	opSizes             operation = "sizes"
	opOnlyInSnapshots   operation = "only-in-snapshots"
	opExclusiveTogether operation = "exclusive-together"

	// maxSubdirs is how many sizes fit in a message, with the longest names and numbers.
	maxSubdirs = 28
)

// Sizer is the part of a Directory that tells where the space is. See client.Client.
type Sizer interface {
	Sizes(after string, limit int) (client.SizesPage, error)
	OnlyInSnapshots() (uint64, error)
	ExclusiveTogether(sequences []uint64) (uint64, error)
}

type dirSize struct {
	client.Size
	Name []byte
}

func serveSizes(in message, out *message, dir Sizer) (err error) {
	out.Numbers = make([]uint64, 1)
	switch in.Operation {
	case opOnlyInSnapshots:
		out.Numbers[0], err = dir.OnlyInSnapshots()
	case opExclusiveTogether:
		out.Numbers[0], err = dir.ExclusiveTogether(in.Numbers)
	default:
		var page client.SizesPage
		page, err = dir.Sizes(string(in.Name), min(in.Subdirs, maxSubdirs))
		out.Name, out.Sizes = []byte(page.Next), []dirSize{{Size: page.Total}}
		for _, s := range page.Subdirs {
			out.Sizes = append(out.Sizes, dirSize{s.Size, []byte(s.Name)})
		}
	}
	return err
}

// Sizes is client.Client.Sizes with all of its pages, or with no subdirectories, for whoever may list the directory.
func Sizes(dir string, withSubdirs bool) (all client.SizesPage, _ error) {
	in := message{Operation: opSizes}
	if withSubdirs {
		in.Subdirs = maxSubdirs
	}
	for {
		out, err := call(dir, in)
		if err != nil {
			return client.SizesPage{}, err
		} else if len(out.Sizes) == 0 {
			return client.SizesPage{}, ErrNotMounted
		}
		all.Total = out.Sizes[0].Size
		for _, s := range out.Sizes[1:] {
			all.Subdirs = append(all.Subdirs, client.SubdirSize{Name: string(s.Name), Size: s.Size})
		}
		if in.Name = out.Name; len(in.Name) == 0 {
			return all, nil
		}
	}
}

// OnlyInSnapshots is client.Client.OnlyInSnapshots, for whoever may list the directory.
func OnlyInSnapshots(dir string) (uint64, error) {
	return callForBytes(dir, message{Operation: opOnlyInSnapshots})
}

// ExclusiveTogether is client.Client.ExclusiveTogether, for snapshots that hold the directory.
func ExclusiveTogether(dir string, snapshots []client.Snapshot) (total uint64, _ error) {
	for page := range slices.Chunk(snapshots, maxSequences) {
		bytes, err := callForBytes(dir, message{Operation: opExclusiveTogether, Numbers: sequencesOf(page)})
		if err != nil {
			return 0, err
		}
		total += bytes
	}
	return total, nil
}

func sequencesOf(snapshots []client.Snapshot) (sequences []uint64) {
	for _, s := range snapshots {
		sequences = append(sequences, s.Sequence)
	}
	return sequences
}

func callForBytes(dir string, in message) (uint64, error) {
	out, err := call(dir, in)
	if err != nil {
		return 0, err
	} else if len(out.Numbers) != 1 {
		return 0, ErrNotMounted
	}
	return out.Numbers[0], nil
}
