# The web console

**A process of its own.** Inside a meta node it would die with that node, just when it is wanted, and would
give the servers a reason to import the client. It opens a session only once somebody looks; until
then it takes 26 MiB and no CPU. `up` still takes 1.2 s.

**A token in a header, for reads too.** A cookie would be sent to every other port on the host, and would
need a second defence against other sites. Open reads would show file names to every user of the machine,
and to a page that rebinds its name to 127.0.0.1. The token comes in the address's fragment, which is
never sent or logged. Calls name a snapshot by its sequence, so a stale page cannot roll back to a newer
one of the same name.

**Save latency comes with the heartbeats,** as one byte for each save. Saving a probe file would measure
an idle console and not the farm. It is the time in open, fsync and close, since from open to close would
count a renderer's own work. So it leaves out writes that were held back, and is lower than `bench`'s.

**No framework and no chart library,** so there is nothing to build. A row of the timeline draws at most 250
marks. In headless Chromium with 2,000 real snapshots, choosing a shot that has 1,020 of them took 0.16 s.
The 600 stores in that test are a padded status report, not processes.
