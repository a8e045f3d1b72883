# Two of three steps that work in place can be run twice

**State** Open.

**Known issue** Wrong answer, by one fault: If three steps work in place, the first two can be requeued together unnoticed while the last has not written.

**Found by** A developer (a model), by reading.

A stamp holds only the last writer, and a take declares no order of its steps. See [what a task may read](planning-a-tasks-reads.md).

**Test** None yet.
