# A newcomer's reading

A developer (a model) who had seen none of the project followed the manual at 91a47da9, as root on one machine, and only then opened the code.
The product did nothing wrong. The faults were in the pages.

## The manual

| Page | What was run | What was wrong, or had to be guessed |
|---|---|---|
| README | `go run ./cmd/realmfs up` and the whole tour | The output of `take status` lacked its last line, which looks like an error. |
| [Takes](../docs/takes.md) | The three steps, the refusals of step 2, and each of the other jobs. A script that writes small EXRs stood in for Blender. | The composite's `...` hid the required `--frames`. "For both" meant reading and writing. It asked for a level and a credential without saying that a new cluster has the one, and needs the other only with TLS. |
| [Scripts](../docs/scripting.md) | The exit statuses, the errors in JSON, and the example with both outcomes | **The example crashed** when the take was not ready, since it went on to compare a snapshot that did not exist. It did not say which directories must exist. |
| [Installing](../docs/install.md) | `scripts/package`, the credentials, three metas and three stores with TLS on loopback, and both mounts through `mount.realmfs` | Opening the metrics' ports does nothing until `HTTP_HOST` is set. The trial's `mkdir` stood among the commands for each node, and would fail on the second. |

Not run: `scripts/test`, the console, the installing of the packages, systemd and `/etc/fstab`. The units were only read against `--help`.
`pip install` failed, since it downloads `setuptools` and the machine reaches no package index. So the module was run from `PYTHONPATH`.

## One save

Every file that [the walk-through](../docs/architecture.md#one-save) named was there, and in the right order. But a reader could not get from one to the next:

- It began at `Create`, without the device's worker or the lookups before it.
- Most rows named a file and no function. Some of those files have twenty.
- Calls led through files that it left out: `save/operations.go`, `client/write.go`, `writelog/split.go`, `shard/readleases.go`, `shard/machine.go` and `shard/clones.go`. Raft had half a sentence.
- A commit on one shard arrives in `cross_shard.go`, which looked like a mistake. It is none, and the page now says so.
- It used "session", "step" and "job" without saying what they are, and did not say that the log calls back into `save`.

Each row now names its functions. A script found each of them in its file, but no test keeps that true. The order of the calls was read, and not traced.
