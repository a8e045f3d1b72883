# A call waits for as long as its mount's wall clock has been set back

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** In `realmfs torture --seed 980008 --duration 50s --tls --operator --harsh --rounds wake,fences` at c30a865, with wall clocks being set wrong. One listing began while its mount was cut off, and ended 32 s after the cut did.
The mount's clock had been set back during the cut, first by ten years and then by 40 s. The call ended in the second in which the clock first showed a time after its start again.
That run left no stacks, so the cause below is inferred for it. It was then forced on real processes: pause the metas, `stat` one cached file, 0.6 s later another, set the mount's clock back by 6 s, and wake the metas. The second `stat` took 5.45 s more, three times in three.

**Cause** A call may use the cache if a term of read leases has run since the call began, and `consult` renews the term until that is so. `wire.IsWithin` asked both clocks, since the monotonic one stands still in a suspension.
Once the wall clock had been set back, every new term seemed by that clock to have ended before the call began. So the call renewed without rest until the clock had caught up, or its record was recalled. No answer was wrong. It needs read leases.

**Fix** A term that began after the call by the monotonic clock counts, whatever the wall clock says. A suspension can hide how much time lies between two readings, but cannot turn their order round. An earlier term must still pass both clocks.

**Test** `TestWhichTermsCountForACallWhenTheClocksDisagree` fails without the fix. In the forced case the second `stat` now takes 0.01 s. The seed was not run again, since it does not fix the timing.

**Cost** None.

**Attack** A second reader read both callers. A term begins when its request is sent, so one that is later than the call cannot have been promised before it. An ended term has the zero time, which no call precedes.
A snapshot's name is judged at the present moment, which is never before its promise. Two runs with wrong or stopped clocks and read leases passed afterwards (F201 and F202 in docs/reliability.md).
