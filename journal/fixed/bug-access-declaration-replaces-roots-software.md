# A line in a take's declaration replaces root's software in everybody's tasks

**State** Fixed.

**Seen** A user added a link to her own declaration. Root's task then ran her program at the path of the studio's renderer.

**Found by** An independent tester of the product's guards (a model).

**Cause** A task showed each declared link, at any path. By the same trust, an input's path could be edited so that her own pinned shot stood in for any directory beside it.

**Fix** A link counts if the live tree still has it, or if a mount saw it when the take began, which the timeline keeps. A pin stands in only for a directory with the same parent and name. No link is followed to an input. A fix checks what it inherits. See [What a take may trust](../trusting-a-declaration.md).

**Cost** A new field of the timeline, at level 5. Two more round trips for a task whose take has links. Where no such word is kept, as at level 4, a switched link fails the tasks unless the declaration is root's, the caller's or that of the link's owner.

**Test** `TestCases/declared-links`, in `internal/lab/e2e/takes`.
