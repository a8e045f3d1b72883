# Installing and watching

## Metrics are read, not counted

Counters and histograms in the handlers would put work on the save path. But `status` already asks every
node for nearly all that an operator wants, and clients already tell the timeline what their saves took.
So at each scrape a server makes those calls to itself, at its advertised address, which also shows that it
answers. A group's leader reports for the group, so 4,000 mounts need not be scraped. The price: there are
no latencies for single methods, and save times are percentiles over three minutes, not a histogram.

We guessed that a scrape would cost an idle node nothing, and were wrong. Its garbage piles up to the
collector's goal, which a meta sets high for speed. Now a scrape ends with a collection, if there has been
none for ten seconds. One run each, with `GOMAXPROCS=2`, scraped every 15 s for four minutes:

| Resident, and of that the process's own, MiB | The timeline's leader | A store | A mount |
|---|--:|--:|--:|
| before there were metrics | 31.5, 7.7 | 28.7, 4.8 | 27.7, 4.2 |
| scraped | 48.4, 24.4 | 31.1, 7.1 | 30.4, 6.4 |
| not scraped, with TLS linked in too | 33.0, 7.7 | 29.4, 4.0 | 29.6, 4.2 |
| the same, scraped, with the collection | 34.4, 9.1 | 31.3, 5.9 | 31.0, 5.6 |

So a scraped store or mount misses the goal of 30 MiB by about one. The rest, 25 MiB, is the program's file.

`scripts/check-monitoring` ran Prometheus 2.42 against a local cluster. All 35 expressions had data. A killed
store fired its alert after 73 s, and two killed metas their two after 75 s. The other seven alerts have not
been seen to fire, and the dashboard has not been opened in Grafana. That takes minutes, so the tests only
check that every metric which the rules and the dashboard name is served.

## Mounting before the servers are up

1. Fail, or retry in the background and mount later. A job could then write frames into the bare directory.
2. Mount, and read no request until connected. But then `stat` and `umount` hang, and a boot uses them.
3. Let the client start without a cluster. All its code assumes a roster and a session.
4. A thin layer that holds requests back (`internal/mount/early.go`). Chosen: before there is a client the
   kernel knows only the root, so few kinds of request can come.

It answers `statfs`, and root's `stat`. Only root's, since the kernel judges permissions by that answer: a
stand-in that is open would let a user through a closed root. `df /farm` still waits, because it opens the
directory. A first try of one second lets a wrong credential fail the `mount` command, where it is seen.

## Following the guide

We followed `docs/operations.md` on four virtual machines. They had no systemd of their own, so on each it ran
as the first process of a container, and a reboot was a restart of that. Prometheus was not installed there.

- With no server up, and again with packets to them dropped, the render node booted in 1.3 s with `/farm`
  mounted. Programs that waited went on within a second of the servers answering.
- 1,655 synced saves saw no error through a rolling restart, and a server's return with empty disks.
- Installing again restarted nothing. Removing stopped the servers, and purging kept the data.
- One machine's host name was not its name in `METAS`, and the error advised `--join`, which is wrong
  there. It now names `--advertise`, and the guide says to set `HOST` first.
