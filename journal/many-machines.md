# Many machines

## The questions

On one machine of 32 cores, [the crowd](the-crowd.md) shares its processors and its kernel with the servers, about 300 real mounts fit, and a process may have 20,000 open files.
That left these open. They were written down before any machine was borrowed.

1. **Do the servers limit a launch** of real pinned mounts, with TLS and on a virtual machine's defaults, and do savers on a machine of their own notice?
   Include savers that rest. Is anybody fenced, also when the timeline's leader is paused? Begin with one client machine, then 2,000 mounts, and grow towards 10,000 only while the answer is open.
2. **Does a stream of real frames fill a link,** when the writer and the stores have their own processors and disks?
3. **With half the mounts 70 ms away** behind a cache, a third of those vanish in mid-frame, and then the link fails for five minutes. Does anybody at home notice, and do all come back with no operator?
4. **Does the history checker pass** when machines really lose their unsynced writes, and are cut off, under load?

After the first run, question 1 was still open. With 2,000 mounts the client machines were full and the servers under 55%. But a task cost the metas about 50 ms and the stores 110 ms,
so 10,000 would fill both for some 20 s. The next run has 5,000, and 10,000 if the servers still keep up.

At 10,000 the metas' network overflowed, and polls were over half of the calls. The fourth run asks whether it still does without those. It then asks question 3 on the same
machines, since 3,375 fenced mounts that return at one instant are what a smaller cluster cannot show.

That moved the overflow to the stores, and its site caches turned out not to have started. The fifth run asks whether patience with proxies mends the first, and how 5,000 mounts launch behind
caches that run. The five-minute cut is then repeated with caches and 750 mounts, since the crowd's return is known.

It did not: the six store machines' links were simply full. So the run goes on with 24 of them, and nine caches.
