package farm

import (
	"testing"
	"time"
)

func TestEveryTaskFallsToOneClient(t *testing.T) {
	plan := Plan{Seed: 1, Clients: 20, Phases: []Phase{
		{For: time.Second, Task: true}, {For: time.Second, Task: true, Only: 5}, {For: 100 * time.Second, Tasks: 1},
	}}
	owners, perPhase := map[int]int{}, make([]int, 3)
	for client := range plan.Clients {
		own, _ := plan.orders(client)
		for _, o := range own {
			owners[o.number]++
			perPhase[min(o.at.Sub(plan.Start)/time.Second, 2)]++
		}
	}
	_, count := plan.orders(0)
	for number := range count {
		if owners[number] != 1 {
			t.Errorf("task %d falls to %d clients", number, owners[number])
		}
	}
	if perPhase[0] != 20 || perPhase[1] != 5 || perPhase[2] < 70 || perPhase[2] > 130 {
		t.Errorf("the phases have %v tasks", perPhase)
	}
}
