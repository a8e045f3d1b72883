# A paused meta can delay a save for over a second

**State** Open.

**Known issue** Hang or false error: A paused meta can delay a save for just over the 1 s that is promised. In a farm of 1,000 mounts or more it can be over 3 s, for a minute after leaders have changed three times within 20 s.

**Found by** An independent tester of the promises (a model), in 2 of 13 pauses: 1.03 and 1.001 s. The reproducer gave 1.04 s. It breaks O36.

**Cause** By reading, a follower campaigns after 0.5 to 0.9 s of silence, and the election and the save come on top. A split vote takes a second round.

In a [turmoil](turmoil.md) a large crew waits six times as long, since it otherwise never settles.

**Not tried** An earlier campaign, which would cost busy leaders their place.

**Test** The reproducer of this name is marked.
