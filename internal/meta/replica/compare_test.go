package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// diverge starts a crew whose members store their quirks for one command, in the middle of several slices.
func (c *cluster) diverge(quirks ...string) {
	c.adjust = func(m int, config *Config) {
		machine := config.Machine
		config.sliceBytes = 1000
		config.Machine = func(g *Group) Machine {
			l := machine(g).(*ledger)
			l.quirk = quirks[m]
			return l
		}
	}
	c.up()
	c.fill(0, 20, 200)
	c.commit(0, "odd")
	c.fill(0, 20, 200)
	time.Sleep(time.Second)
}

func (c *cluster) compare() (reply *pb.CompareReply) {
	c.t.Helper()
	c.await("a comparison", func() bool {
		var err error
		reply, err = Compare.Call(c.t.Context(), c.client, c.names[c.elected()], &pb.CompareRequest{})
		return err == nil
	})
	return reply
}

// elected returns the leader, whether or not it serves.
func (c *cluster) elected() (leader int) {
	c.t.Helper()
	c.await("a leader", func() bool {
		leader = slices.IndexFunc(c.all(), func(m int) bool { return c.node(m) != nil && c.status(m).Groups[0].Role == "leader" })
		return leader >= 0
	})
	return leader
}

func (c *cluster) prefer(m int) {
	c.t.Helper()
	c.await("a decision", func() bool {
		_, err := Prefer.Call(c.t.Context(), c.client, c.names[c.elected()], &pb.PreferRequest{Address: c.names[m]})
		return err == nil
	})
}

func (c *cluster) wantNoAnswers() {
	c.t.Helper()
	for range 20 {
		time.Sleep(time.Second)
		for m := range c.names {
			if n := c.node(m); n != nil && (n.groups[0].Barrier(c.t.Context()) == nil || c.try(m, 0, "x", time.Second) == nil) {
				c.t.Fatalf("%s still answers", c.names[m])
			}
		}
	}
}

// wantVerdicts takes a letter for each member: outvoted, undecided, sound, or - for one that is down.
func (c *cluster) wantVerdicts(want string) {
	c.t.Helper()
	got := []byte(want)
	for m := range got {
		if got[m] == '-' {
			continue
		}
		if d := c.status(m).Groups[0].Disagreement; d == nil {
			got[m] = 's'
		} else if got[m] = 'u'; d.Outvoted {
			got[m] = 'o'
		}
	}
	if string(got) != want {
		c.t.Fatalf("the verdicts are %s, not %s", got, want)
	}
}

func TestAnOutvotedMemberIsFoundUnaskedAndNeverServesAgain(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		quirks := []string{"x", "", ""}
		c.diverge(quirks...)
		time.Sleep(compareEvery)
		c.wantVerdicts("oss")
		c.crash(c.all()...)
		c.up()
		c.wantVerdicts("oss")
		c.commit(0, "after the power cut")
		term := c.status(b).Groups[0].Term
		for range 100 { // It is the preferred leader.
			if time.Sleep(time.Second / 2); c.leads(a) || c.status(b).Groups[0].Term != term {
				c.t.Fatal("the group was handed back to it")
			}
		}
		leader := c.commit(0, "before a crash")
		if c.crash(leader); c.commit(0, "by its vote") == a {
			c.t.Fatal("it leads")
		}
		c.start(leader)
		c.awaitHealthy(c.all()...)
		quirks[a] = ""
		c.replaceDisk(a, nil)
		c.verify(c.all()...)
		c.compare()
		c.wantVerdicts("sss")
	})
}

// The others cannot stand until they have its whole log, since they may have promised that and forgotten it.
func TestAnOutvotedMemberWithTheLongestLogPassesItOn(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("", "", "x")
		c.compare()
		c.wantVerdicts("sso")
		leader := c.commit(0, "everywhere")
		c.awaitEqualLogs()
		old := c.copyDisk(leader)
		c.crash(1 - leader)
		c.commit(0, "on two disks")
		c.crash(leader, cc)
		c.disks[leader] = old
		c.up()
		if c.commit(0, "afterwards") == cc {
			c.t.Error("it leads")
		}
		c.verify(a, b)
	})
}

func TestADisagreementOfTwoWaitsForTheThird(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("", "x", "")
		c.crash(cc)
		if reply := c.compare(); len(reply.Findings) != 2 || len(reply.Absent) != 1 {
			c.t.Errorf("the reply is %v", reply)
		}
		c.wantVerdicts("uu-")
		c.start(cc)
		c.awaitHealthy(c.all()...)
		c.compare()
		c.wantVerdicts("sos")
	})
}

func TestThreeStatesOutvoteNobody(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("x", "y", "z")
		c.compare()
		c.compare()
		c.wantVerdicts("uuu")
	})
}

func TestAForcedRecoveryCanDrawOnAnOutvotedMember(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("", "", "x")
		c.compare()
		c.crash(c.all()...)
		c.replaceDisk(a, nil)
		c.start(cc)
		c.mustForce(a)
		c.commit(0, "afterwards")
		c.wantVerdicts("--u")
	})
}

func TestSoundMembersAgreeBesideCommandsAndStateTransfers(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.fill(0, 30, 100<<10)
		ctx, cancel := context.WithCancel(c.t.Context())
		defer cancel()
		compared := make(chan int)
		go func() {
			whole := 0
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if reply, err := Compare.Call(ctx, c.client, c.names[a], &pb.CompareRequest{}); err == nil && len(reply.Absent) == 0 {
					whole++
				}
			}
			compared <- whole
		}()
		for _, m := range []int{b, cc} {
			c.replaceDisk(m, nil)
			for range 40 {
				c.commit(0, "meanwhile")
				time.Sleep(50 * time.Millisecond)
			}
			c.awaitHealthy(c.all()...)
			c.wantVerdicts("sss")
		}
		if cancel(); <-compared == 0 {
			c.t.Error("no comparison had all three")
		}
	})
}

func TestRotThatAComparisonMeetsWaitsUntilTheOthersAreSound(t *testing.T) {
	for _, kind := range []string{"a wrong checksum", "a bad block"} {
		t.Run(kind, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				patterns := c.unreadable()
				adjust := c.adjust // Without further flushes, no compaction meets the rot first.
				c.adjust = func(m int, config *Config) { adjust(m, config); config.KeepLogBytes = 0 }
				c.up()
				c.crash(cc)
				c.fillWithNoise(20, 1000)
				c.verify(a, b)
				for _, m := range []int{a, b} {
					if err := c.node(m).flush(c.t.Context(), c.node(m).groups...); err != nil {
						c.t.Fatal(err)
					}
					if kind == "a bad block" {
						patterns[m].Store(new("state/*.sst"))
					} else {
						c.rot(m, "state/*.sst", 0.5)
					}
				}
				_, _ = Compare.Call(c.t.Context(), c.client, c.names[c.commit(0, "who leads")], &pb.CompareRequest{})
				time.Sleep(5 * makeWayAfter)
				if c.status(a).Rot == "" || c.status(b).Rot == "" {
					c.t.Error("the rot is not reported")
				}
				c.commit(0, "still possible")
			})
		})
	}
}

func TestAnOutvotedMemberGivesItsArchiveToTheOnlyOneThatCanLead(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.archiveBytes = 1 << 30
		c.diverge("", "", "x")
		c.compare()
		c.wantVerdicts("sso")
		c.net.Isolate("A")
		for range 4 {
			c.fill(0, 10, replayBytes/8)
			time.Sleep(time.Second)
		}
		c.crash(b)
		c.net.Heal()
		c.await("A to lead", func() bool { return c.try(a, 0, "after the replay", 200*time.Millisecond) == nil })
		if c.node(a).ledgers[0].loads != 1 {
			c.t.Error("A has taken the outvoted state")
		}
	})
}

func TestReplicasThatAllDifferAnswerNobody(t *testing.T) {
	for chosen, verdicts := range []string{"soo", "oso", "oos"} {
		bubble(t, 3, 1, func(c *cluster) {
			c.diverge("x", "y", "z")
			c.compare()
			c.wantVerdicts("uuu")
			c.wantNoAnswers()
			c.crash(c.all()...)
			c.up()
			c.wantNoAnswers()
			c.prefer(chosen)
			if c.wantVerdicts(verdicts); c.commit(0, "afterwards") != chosen {
				c.t.Error("another than the chosen one serves")
			}
		})
	}
}

func TestTwoThatDifferGoOnByThemselvesWhenTheThirdReturns(t *testing.T) {
	for verdicts, quirks := range map[string][]string{"oss": {"x", "", ""}, "sos": {"", "x", ""}} {
		bubble(t, 3, 1, func(c *cluster) {
			c.archiveBytes = 1 << 30
			c.diverge(quirks...)
			c.crash(cc)
			c.compare()
			c.wantNoAnswers()
			c.start(cc)
			if quirks[c.commit(0, "afterwards")] != "" {
				c.t.Error("the odd one serves")
			}
			time.Sleep(time.Minute)
			c.wantVerdicts(verdicts)
		})
	}
}

func TestACopyOfAnUndecidedStateMakesNoMajority(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("x", "", "")
		c.crash(cc)
		c.compare()
		c.replaceDisk(cc, nil)
		c.awaitHealthy(c.all()...)
		c.wantNoAnswers()
		c.prefer(b)
		c.wantVerdicts("oso")
	})
}

func TestAnOperatorOverrulesNoMajority(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("", "x", "")
		c.prefer(b)
		c.wantVerdicts("sos")
	})
}

func TestAForcedRecoveryLetsNoOutvotedMemberAnswerBesideASoundOne(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.diverge("x", "", "")
		c.compare()
		c.crash(c.all()...)
		c.start(a, b)
		c.mustForce(a)
		for range 60 {
			if time.Sleep(time.Second / 2); c.try(a, 0, "x", time.Second) == nil {
				c.t.Fatal("it answers")
			}
		}
	})
}
