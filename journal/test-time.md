# Keeping the tests under five minutes on two cores

`go test ./...` had grown from 675 tests to over 900 without being timed on two cores, and we expected it to
miss its five minutes. It did not. These runs had a warm build cache, and two cores of a busy machine that
other work also used:

    taskset -c 30,31 go test -count=1 ./...

| | Time, s | Its CPU, s | The cores were idle, s |
|---|--:|--:|--:|
| `96d7909` | 249 | 338 | not taken |
| Four cluster tests at once, not two | 205 | 339 | 56 |
| `c809db7`, two again | 256 | 412 | 64 |
| `d68efb4` | 236 | 365 | 40 |
| `8edcc3f` | 252 | 345 | 62 |
| `470ecc6` | 234 | 369 | 84 |
| `87803fc`, with the machine nearly quiet | 207 | 338 | 69 |

**With an empty build cache it misses:** `2cf696b` took 366 s, and 609 s of CPU. The difference is compiling.

**Our guess was that the time went on sleeps and on starting clusters.** But the cores are busy eight or nine tenths of
the time. Of the CPU, `e2e/mounts` takes about 110 s, `e2e` 65, the simulation 35, linking the test programs 25 and
`client` 15. A cluster starts for well under a second of it.

**Running more tests at once gained nothing that we could show.** `e2e` went from 112 s to 81, and `e2e/mounts`,
which runs beside it, from 110 to 136. That run was the fastest, but it had the cores almost to itself. Single tests
took up to three times as long, which brings them nearer to their deadlines, so we took it out again.

So no test was cut, and what counts for a new one is its CPU, not its waiting.

## What two cores and an ordinary user found

One run failed, on [advice from `status` that was wrong](bugs.md#status-advised-a-command-that-was-then-refused).
Four tests took root for granted, and failed without it. One no longer needs root, and three now say that they do.
