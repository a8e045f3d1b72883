# `take begin` opens its directories to people who may not write in the shot

**State** Fixed.

**Seen** In a shot with an ACL, a member of the read-only group removed an accepted frame and the declaration.

**Found by** An independent tester of the product's guards (a model).

**Cause** A new directory got its parent's mode, but neither its ACL nor its group. With an ACL, the mode's group bits are the mask.

**Fix** It gets all three. If the caller cannot give it the group, the owning group and the others get only what all of them had, and named entries stay. Under a default ACL it gets no more than both that and the parent's mode allow. Root also gives it the parent's owner.

**Cost** A submitter who is not in the shot's group makes directories in which that group cannot write.

**Test** `TestCases/new-directories`, in `internal/lab/e2e/takes`.
