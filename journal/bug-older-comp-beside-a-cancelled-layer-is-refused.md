# A comp of an earlier release is refused beside a cancelled layer

**State** Open.

**Known issue** Hang or false error, by plain use: A comp from before level 5 is no longer safe if its input has a cancelled take's frames, even if it read none.

**Found by** A developer (a model), by reading.

This is what is left of [an earlier bug](fixed/bug-takes3-old-good-takes-turn-unsafe-in-the-upgrade.md). Its tasks left no record, so to pass it could pass a comp of that layer.

**Test** None yet.
