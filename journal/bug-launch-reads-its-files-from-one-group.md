# A cold launch reads all its small files from one replica group

**State** Open.

**Known issue** Hang or false error: Among many stores, small files that one client has published together lie in one replica group. A cold launch of thousands of tasks can overrun those three stores, and then takes minutes.

**Kind** Hangs and crashes. No answer is wrong, and every task ends.

**Seen** Once, with [10,080 mounts and 1,000 stores](where-the-time-goes.md#the-last-table). The 5,040 at home each read the same 260 files of 16 KiB. Their median task took 85 s, and three quarters of the time went to those reads.
The stores' machines were 35% busy, and the busiest 71%. In the traces of ten mounts, 2,606 reads went to three of the 40 machines, and 1,211 of them failed. No other machine answered over 131.
The stores passed on 12,000 reads a second for 97 s. That is four times what 1,000 proxies need to fetch each file once.

**Cause** By reading: [a light writer keeps to one group](spreading-a-frame.md) for its first 8 MiB, and a small file counts as 32 KiB. Each proxy must fetch each file from that group.
A mount waits 0.5 s for its proxy, and then asks the group itself, which makes the proxies slower still. An earlier launch, on faster machines and with half the cores for its clients, waited 0.9 s for its reads.

**What to do** None of these was tried. A writer could move on after some dozens of files, whatever their size. Proxies could fetch through each other, or a proxy that is fetching could tell its mounts to wait.
[Waiting 2.5 s for every proxy](many-machines.md) gained nothing when the links were full, which they were not here.

**Test** None. It needs thousands of mounts, and hundreds of proxies.
