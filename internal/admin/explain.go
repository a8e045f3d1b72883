package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxNamed is how many things a sentence names before it counts the rest.
const maxNamed = 4

// cause is why a store keeps the cluster from being healthy. Each gives one
// Trouble, however many stores it concerns. The gravest come first.
type cause int

const (
	well cause = iota
	away
	inMaintenance
	beingReplaced
	replaced
	hung
	unheard
	starting
	untold
	outOfRoom
	sourceless
	copying
	checking
	unshared
)

// causes has the words for one store, and for several.
var causes = [...]struct{ one, several, response, advice string }{
	away: {
		"does not answer", "do not answer",
		"clients use the other copies",
		"check the machine and its network, and start what has stopped",
	},
	inMaintenance: {
		"is away for maintenance", "are away for maintenance",
		"clients use the other copies; until the maintenance ends, only a replica group that loses a second store gets new ones",
		"start what has stopped, and then run 'realmfs stores maintenance end'",
	},
	beingReplaced: {
		"is away, and not yet replaced", "are away, and not yet replaced",
		"new copies are being made, provided that other stores are up and have room",
		"if this lasts, start what has stopped, or add stores",
	},
	replaced: {
		"is away, and has been replaced", "are away, and have been replaced",
		"all of that data has three copies elsewhere",
		"start what has stopped, or if it is gone for good: realmfs stores remove",
	},
	hung: {
		"has a disk that does not answer", "have disks that do not answer",
		"clients use the other copies",
		"check the disk and the kernel's log; 'realmfs stores drain' has the copies made at once",
	},
	outOfRoom: {
		"has no room for the copies that it lacks", "have no room for the copies that they lack",
		"repair is stuck there, and moves to another store as soon as one has room",
		"add stores, or delete files or snapshots",
	},
	sourceless: {
		"lacks versions that no store which is up can give it", "lack versions that no store which is up can give them",
		"reads of those fail or wait, and all other repair goes on; but a store that has crashed may free no old space meanwhile",
		"bring back any store that is away; 'realmfs fsck' names the files, and with --give-up ends the waiting",
	},
	unheard: {
		"answers, but the timeline does not hear from it", "answer, but the timeline does not hear from them",
		"clients use the other copies", "check the network from there to the meta nodes, and back",
	},
	starting: {one: "has only just started", several: "have only just started"},
	untold:   {one: "has yet to be told by a shard what to hold", several: "have yet to be told by a shard what to hold"},
	copying:  {one: "is fetching copies", several: "are fetching copies"},
	checking: {one: "is checking its copies against the shards", several: "are checking their copies against the shards"},
	unshared: {
		"may have the only copies of data that a backup needs", "may have the only copies of data that a backup needs",
		"the recovery has forgotten where that data belongs, and other stores copy it",
		"wipe no store; if this lasts, add stores, or accept the recovery and make a new backup",
	},
}

// Abridge lists the first few names, and counts the rest.
func Abridge(names []string) string {
	if len(names) > maxNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamed-1], ", "), len(names)-maxNamed+1)
	}
	return strings.Join(names, ", ")
}

// explainFounding is for meta nodes that all answer, and have no cluster. The first of them knows what is missing.
func (s *survey) explainFounding(first string, status *pb.MetaStatus) {
	s.Ill(Trouble{
		What:     "the meta nodes are running, but have no cluster",
		Response: "stores and mounts wait",
		Advice:   s.name(first, "meta "+first) + " awaits " + cmp.Or(status.Awaits, "the others' first answers"),
	})
}

func (s *survey) explainLeaderless(groups []string, metas []answer[pb.MetaStatus]) {
	trouble := Trouble{
		What:     "there is no leader of " + Abridge(groups),
		Response: "calls that need one wait, and nothing is lost; an election takes about a second",
	}
	if slices.ContainsFunc(metas, func(a answer[pb.MetaStatus]) bool { return a.err != nil }) {
		trouble.Advice = "if it lasts, start the meta nodes that do not answer"
	}
	s.Ill(trouble)
}

func (s *survey) storesThat(match func(StoreReport) bool) []StoreReport {
	return slices.DeleteFunc(slices.Clone(s.Stores), func(store StoreReport) bool { return !match(store) })
}

func (s *survey) explainStores(cluster *placement.Map) {
	for c := well + 1; int(c) < len(causes); c++ {
		stores, words := s.storesThat(func(store StoreReport) bool { return store.cause == c }), causes[c]
		if len(stores) == 0 {
			continue
		}
		trouble := Trouble{What: s.describe(stores, words.one, words.several), Response: words.response, Advice: words.advice}
		switch c {
		case away, hung:
			if s.OutAfterSeconds > 0 {
				trouble.Response += fmt.Sprintf("; after %.0f s of silence, new copies are made elsewhere", s.OutAfterSeconds)
			}
		case copying:
			trouble.Response = fmt.Sprintf("%d copies to go, those of weakened groups first", s.MissingCopies)
		case replaced:
			trouble.Advice += " " + s.arguments(stores)
		}
		if only := stores[0]; len(stores) == 1 && only.State == Silent {
			trouble.What += " (" + only.Why + ")"
		} else if len(stores) == 1 {
			trouble.What += " (at " + only.Address + ")"
		}
		s.Ill(trouble)
	}
	s.explainExposure(cluster)
	s.explainDomains(cluster)
	s.explainSpellings(cluster)
	s.explainRoom(cluster)
	s.explainSets(cluster)
	s.explainSpares()
	s.explainMoves(cluster)
}

// explainSpellings names the stores that an earlier release let join under another spelling of their failure domain.
func (s *survey) explainSpellings(cluster *placement.Map) {
	var misspelt []string
	spellings := map[string]string{}
	for _, store := range cluster.Present() {
		key := placement.DomainKey(store.Domain)
		if spellings[key] = cmp.Or(spellings[key], store.Domain); spellings[key] != store.Domain {
			misspelt = append(misspelt, fmt.Sprintf("%s (%q for %q)", store.Address, store.Domain, spellings[key]))
		}
	}
	if len(misspelt) > 0 {
		s.Ill(Trouble{
			What:     "some stores spell their failure domain otherwise than its first store: " + Abridge(misspelt),
			Response: "they count as another domain, so one domain may hold several copies",
			Advice:   "restart them, one at a time, once the metas run this release",
		})
	}
}

// explainDomains names the groups that the loss of one failure domain would cost more than it need.
func (s *survey) explainDomains(cluster *placement.Map) {
	var narrow []string
	for _, group := range cluster.Groups {
		if cluster.Narrow(group) {
			narrow = append(narrow, fmt.Sprintf("group %d (%s)", group.Id, whereIs(cluster, group)))
		}
	}
	quorum := func(group *pb.Group) bool { return cluster.Up(group) >= placement.Quorum && cluster.HasRoom(group) }
	if slices.ContainsFunc(cluster.Groups, quorum) && !slices.ContainsFunc(cluster.Groups, cluster.Writable) {
		s.Ill(Trouble{
			What:     "no replica group has stores up in two failure domains",
			Response: "writes wait, since the loss of one domain would lose them; reading and deleting still work",
			Advice:   "start or add stores in another domain",
		})
	}
	if len(narrow) > 0 {
		s.Ill(Trouble{
			What:     fmt.Sprintf("%d of %d replica groups span too few failure domains: %s", len(narrow), len(cluster.Groups), Abridge(narrow)),
			Response: "they move as soon as a store in another domain is up and has room; copies that other domains still have are kept",
			Advice:   "if this lasts, start or add stores in the other domains",
		})
	}
}

func whereIs(cluster *placement.Map, group *pb.Group) string {
	return "only in " + strings.Join(cluster.Domains(group), " and ")
}

// explainRoom says what a lack of space keeps from happening.
func (s *survey) explainRoom(cluster *placement.Map) {
	full := map[uint32]bool{}
	for _, store := range s.Stores {
		full[store.ID] = store.Full || store.status.GetLatelyFull()
	}
	writable, unplaced := len(cluster.Groups) == 0, 0
	for _, group := range cluster.Groups {
		// Clients go by the map, and also by what a store tells them itself.
		writable = writable || !cluster.LacksRoom(group, func(id uint32) bool { return full[id] || cluster.Store(id).GetFull() })
		if cluster.Up(group) > 0 && slices.ContainsFunc(group.Members, func(id uint32) bool { return cluster.Store(id).GetOut() }) {
			unplaced++
		}
	}
	if !writable {
		s.Ill(Trouble{
			What:     "the cluster is full: every replica group has a store that is",
			Response: "writes fail with ENOSPC; reading and deleting still work",
			Advice:   "delete files or snapshots, or add stores: in three failure domains, they take writes at once",
		})
	}
	if unplaced > 0 {
		s.Ill(Trouble{
			What:     fmt.Sprintf("%d of %d replica groups have no store with room for their third copy", unplaced, len(cluster.Groups)),
			Response: "their repair begins as soon as there is one",
			Advice:   "add stores, or delete files or snapshots",
		})
	}
}

// explainExposure says what the silent stores mean for the data.
func (s *survey) explainExposure(cluster *placement.Map) {
	silent := map[uint32]bool{}
	for _, store := range s.Stores {
		silent[store.ID] = store.State == Silent
	}
	var lacking [placement.Replicas + 1]int
	for _, group := range cluster.Groups {
		count := 0
		for _, member := range group.GetMembers() {
			if silent[member] {
				count++
			}
		}
		lacking[min(count, placement.Replicas)]++
	}
	for count, response := range slices.Backward([]string{
		1: "their data can be read and written",
		2: "new data goes to other groups, if there are any; what was written as the two went may be out of reach",
		3: "reads of their data wait until one is back",
	}) {
		if count == 0 || lacking[count] == 0 {
			continue
		}
		trouble := Trouble{What: fmt.Sprintf("%d of %d replica groups lack %d of their 3 stores", lacking[count], len(cluster.Groups), count), Response: response}
		if count > 1 {
			trouble.Advice = "bring those stores back at once, and do not wipe their disks"
		}
		s.Ill(trouble)
	}
}

func (s *survey) explainMoves(cluster *placement.Map) {
	repairs, moves := 0, 0
	for _, group := range cluster.Groups {
		if len(group.GetFormer()) == 0 {
			continue
		}
		switch s.MovingGroups++; {
		case cluster.Narrow(group): // It keeps its former members even if nothing moves, and has been named.
		case cluster.Degraded(group):
			repairs++
		default:
			moves++
		}
	}
	if draining := s.storesThat(func(store StoreReport) bool { return store.Draining && store.Groups > 0 }); len(draining) > 0 {
		left := 0
		for _, store := range draining {
			left += store.Groups
		}
		trouble := Trouble{What: s.describe(draining, "is being drained", "are being drained"), Response: fmt.Sprint("replica groups still to move: ", left)}
		if s.MovingGroups == 0 {
			trouble.Advice = "if that does not fall, start or add stores with room in the domains that it needs, " +
				"or call it off: realmfs stores undrain " + s.arguments(draining)
		}
		s.Ill(trouble)
	}
	if repairs > 0 {
		s.awaits("%d of %d replica groups are being repaired", repairs, len(cluster.Groups))
	}
	if moves > 0 {
		s.Ill(Trouble{
			What:     fmt.Sprintf("%d of %d replica groups are being moved", moves, len(cluster.Groups)),
			Response: "the old copies stay until the new ones are complete",
		})
	}
	if s.MovingGroups == 0 && !s.settled && len(cluster.Groups) > 0 {
		s.awaits("replica groups are about to be formed or moved")
	}
}

// describe makes a sentence that says where the stores are.
func (s *survey) describe(stores []StoreReport, one, several string) string {
	if len(stores) == 1 {
		return stores[0].Name + " " + one
	}
	domains := byDomain(stores)
	all := byDomain(s.Stores)
	var places []string
	for _, domain := range slices.SortedFunc(maps.Keys(domains), func(a, b string) int {
		return cmp.Or(len(domains[b])-len(domains[a]), cmp.Compare(a, b))
	}) {
		switch these := domains[domain]; {
		case len(these) == 1 || domain == "":
			for _, store := range these {
				places = append(places, store.Name)
			}
		case len(these) == len(all[domain]):
			places = append(places, fmt.Sprintf("all %d in %s", len(these), domain))
		default:
			places = append(places, fmt.Sprintf("%d in %s", len(these), domain))
		}
	}
	return fmt.Sprintf("%d stores %s: %s", len(stores), several, Abridge(places))
}

// arguments names stores as 'realmfs stores' takes them, if that can be done briefly.
func (s *survey) arguments(stores []StoreReport) string {
	if domain := stores[0].Domain; len(stores) > 1 && len(byDomain(stores)) == 1 && len(byDomain(s.Stores)[domain]) == len(stores) {
		return "--domain " + domain
	}
	if len(stores) > maxNamed {
		return "STORE... ('realmfs stores list' shows them)"
	}
	var addresses []string
	for _, store := range stores {
		addresses = append(addresses, store.Address)
	}
	return strings.Join(addresses, " ")
}

func byDomain(stores []StoreReport) map[string][]StoreReport {
	domains := map[string][]StoreReport{}
	for _, store := range stores {
		domains[store.Domain] = append(domains[store.Domain], store)
	}
	return domains
}

func (s *survey) explainUnreachable(cluster *placement.Map, timeline *pb.TimelineStatus) {
	var addresses []string
	var clients uint32
	for _, one := range timeline.Unreachable {
		addresses, clients = append(addresses, cluster.Store(one.Store).GetAddress()), max(clients, one.Clients)
	}
	if clients > 0 {
		s.Ill(Trouble{
			What:     fmt.Sprintf("%d of %d clients cannot call stores that the servers can: %s", clients, timeline.Sessions, Abridge(addresses)),
			Response: "their reads go by way of other stores, and are late; evening out moves no more data there",
			Advice:   "open those ports to the whole farm, or drain those stores",
		})
	}
}
