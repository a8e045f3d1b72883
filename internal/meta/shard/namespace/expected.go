package namespace

import (
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// expect hands the rest of what is expected at a place to the shards that can check it. The plan has all its edits.
func (p *Plan) expect(expected *pb.Expected, place *pb.Place) {
	if expected == nil {
		return
	}
	for _, edit := range p.Parts[realm.Ino(expected.Ino).Shard()].GetLinks() {
		if edit.Ino == expected.Ino {
			edit.Expected = expected
		}
	}
	if expected.Top != 0 {
		whereabouts := &pb.Whereabouts{Dir: place.Dir, Top: expected.Top, TopAt: expected.TopAt}
		part := p.part(realm.Ino(place.Dir).Shard())
		part.Whereabouts, p.Whereabouts = append(part.Whereabouts, whereabouts), append(p.Whereabouts, whereabouts)
	}
}
