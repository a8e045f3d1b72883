package faults

import (
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/local"
)

// namedRounds are played only when Config.Rounds names them, so that other seeds play as before.
func namedRounds() []round {
	return []round{
		{"wake", 4, 12 * time.Second, (*play).wake},
		{"leaders", 1, 27 * time.Second, (*play).leaders},
		{"backups", 1, 10 * time.Second, (*play).backups},
	}
}

// wake has an operator fence a mount while it is silent, which gives in seconds what a long
// silence gives in a minute. Meanwhile a second mount is silent for moments, and must lose nothing.
func (p *play) wake() {
	const length = 11 * time.Second
	victims := shuffled(p.random, p.Nodes(local.Mount))
	p.once(0, victims[:1], []fault{fenceInSilence(pause), fenceInSilence(cutOff), fenceInSilence(cutFrom(local.Meta))})
	p.barrage(length, 3*time.Second, victims[1:2], []fault{pause, pause, cutOff})
	p.lane(func(*rand.Rand) { sleep(p.ctx, length) })
}

// fenceInSilence fences the mount half way through a fault.
func fenceInSilence(silence fault) fault {
	return func(b blow) {
		b.length = 4 * time.Second
		fenced := make(chan struct{})
		go func() {
			defer close(fenced)
			sleep(b.ctx, b.length/2)
			fence(b)
		}()
		silence(b)
		<-fenced
	}
}
