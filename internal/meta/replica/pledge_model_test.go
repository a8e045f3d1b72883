package replica

import "testing"

// pledgeModel is the state of a member, its keeper and an arbiter, without Raft. It models the design, and runs none of the code.
type pledgeModel struct {
	run            int8
	started, bound bool
	offer          modelOffer
	reply          modelReply
	inFlight       [2]modelOffer // Each may arrive at any time, and again.

	committed int8 // By the member and the third one.
	keeperHas int8 // Of those.

	kept, token, asker int8 // The keeper's. A pledge is its arbiter's token.
	arbiter, tokens    int8
}

type modelOffer struct{ pledge, token, committed int8 }

type modelReply struct {
	arrived           bool
	pledge, keeperHas int8
}

// steps calls next with each state that can follow. The rule that is named is left out.
// It reports false if the member can start on its keeper's reply alone, and that lacks a commit.
func (m pledgeModel) steps(without string, next func(pledgeModel)) (safe bool) {
	step := func(possible bool, change func(*pledgeModel)) {
		if s := m; possible {
			change(&s)
			next(s)
		}
	}
	withdraw := func(s *pledgeModel) { s.tokens++; s.kept, s.token = 0, s.tokens }
	free := func(s *pledgeModel) { s.bound, s.offer = false, modelOffer{} }

	step(true, func(s *pledgeModel) { free(s); s.run, s.started, s.reply = s.run+1, false, modelReply{} })
	step(true, func(s *pledgeModel) { s.kept, s.token, s.asker = 0, 0, 0 }) // The keeper restarts.
	step(true, func(s *pledgeModel) { s.arbiter++ })                        // So does the arbiter.
	step(true, func(s *pledgeModel) { s.keeperHas = s.committed })
	step(true, withdraw) // A late one.
	step(m.started && (!m.bound || without == "shunning"), func(s *pledgeModel) { s.committed++ })

	step(!m.started, func(s *pledgeModel) {
		if s.asker != s.run && without != "a new run ends the token" {
			s.token = 0
		}
		s.asker, s.reply = s.run, modelReply{true, s.kept, s.keeperHas}
	})
	step(!m.started && m.reply.arrived, func(s *pledgeModel) { // The third one has answered too.
		if s.started = true; s.reply.pledge != 0 && without != "withdrawing at the start" {
			withdraw(s)
		}
	})
	pledged := !m.started && m.reply.pledge != 0 && (m.reply.pledge == m.arbiter || without == "asking the arbiter")
	step(pledged, func(s *pledgeModel) {
		s.started, s.bound, s.offer = true, without != "inheriting", modelOffer{pledge: s.reply.pledge}
	})

	step(m.started, func(s *pledgeModel) { s.bound = true })
	step(m.bound, func(s *pledgeModel) {
		withdraw(s)
		s.offer = modelOffer{s.arbiter, s.token, s.committed}
		s.inFlight = [2]modelOffer{s.offer, s.inFlight[0]}
	})
	for _, offer := range m.inFlight {
		step(offer.token != 0 && (offer.token == m.token || without == "the token") && (m.keeperHas >= offer.committed || without == "catching up"),
			func(s *pledgeModel) { s.kept = offer.pledge })
	}
	step(m.bound && m.offer.pledge == 0, free)
	step(m.bound, func(s *pledgeModel) { withdraw(s); free(s) })
	step(m.bound, func(s *pledgeModel) { s.arbiter++; free(s) })
	return !pledged || m.reply.keeperHas == m.committed
}

func explorePledgeModel(without string) (states int, safe bool) {
	first := pledgeModel{run: 1, started: true, arbiter: 1}
	seen := map[pledgeModel]bool{first: true}
	for queue := []pledgeModel{first}; len(queue) > 0; queue = queue[1:] {
		if !queue[0].steps(without, func(s pledgeModel) {
			if !seen[s] && s.run <= 3 && s.committed <= 2 && s.arbiter <= 3 && s.tokens <= 4 {
				seen[s], queue = true, append(queue, s)
			}
		}) {
			return len(seen), false
		}
	}
	return len(seen), true
}

func TestTheModelOfPledgesIsSafeAndNeedsEachRule(t *testing.T) {
	states, safe := explorePledgeModel("")
	if t.Log(states, "states"); !safe {
		t.Error("a member can start without a commit")
	}
	for _, rule := range []string{"shunning", "a new run ends the token", "withdrawing at the start", "asking the arbiter", "inheriting", "the token", "catching up"} {
		if _, safe := explorePledgeModel(rule); safe {
			t.Errorf("the model finds nothing wrong without %q", rule)
		}
	}
}
