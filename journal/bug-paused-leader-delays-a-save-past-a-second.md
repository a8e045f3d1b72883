# A paused meta can delay a save for over a second

**State** Open.

**Found by** An independent tester of the promises (a model), in 2 of 13 pauses: 1.03 and 1.001 s. The reproducer gave 1.04 s. It breaks O36.

**Cause** By reading, a follower campaigns after 0.5 to 0.9 s of silence, and the election and the save come on top. A split vote takes a second round.

**Not tried** An earlier campaign, which would cost busy leaders their place.

**Test** The reproducer of this name is marked.
