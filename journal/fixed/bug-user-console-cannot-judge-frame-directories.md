# The console cannot judge frames that each have a directory

**State** Fixed.

**Found by** An independent tester of the check (a model). Its script was lost, so the developer (a model) rebuilt the case from its name and cause.

**Seen** The console could not read the earlier takes of a shot such as `0001/beauty.png`. We repeated the failed read, but not the tester's verdict.

**Cause** The console opened a frame in a directory that it took to have been listed. Bisection skips most listings.

**Fix** It looks the directory up.

**Test** `TestAFrameIsReadWithoutAListingOfItsDirectory` in internal/console.
