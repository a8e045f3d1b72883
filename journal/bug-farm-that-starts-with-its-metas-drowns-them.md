# A farm that starts together with its metas drowns them

**State** Open.

**Known issue** Hang or false error: Thousands of mounts that start at the same moment as the metas can keep them from electing leaders. Start the servers first, wait until they are healthy, and start a large farm in waves.

**Kind** Hangs and crashes.

**Seen** Once, when five new metas, 1,000 stores and 10,000 mounts were started within a few seconds. After 90 s four of eight shards had no leader, and no mount on the machine that was looked at had saved.
One meta got 19,000 to 29,000 probes a second. With the servers healthy first, the same machines took all mounts at once three times. Slower ones did not, before [the crew bore with its leaders](turmoil.md).

**Cause** By reading: a mount learns the farm's size from its first heartbeat's answer, and a store from the map. Until then each probes as if it were alone, and leaves no question for an heir.

**What to do** A node that has not been told could assume a large crowd once it has been without an answer for 2 s. That slows the way round a broken link at a start, which the fault tests would have to judge.

**Test** None. It needs thousands of mounts, and metas whose network they can fill.
