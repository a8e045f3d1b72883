# A mirror fails `--when-complete`, and a render node names another's snapshot

**State** Fixed.

**Found by** An independent tester of the check's fixes (a model).

**Seen** Beside a mirror, three of four commands failed for a finished shot. A render node gave the administrator's unchecked snapshot its final name.

**Cause** A fix took the snapshot under a provisional name. The mirror held it, which forbade the renaming. The timeline did not ask who had taken it.

**Fix** It was undone, so [its bug](bug-user-render-node-leaves-an-unsafe-snapshot.md) is open again.

**Test** None was added, since no call renames a snapshot any more. The tester's script for the mirror was run again.
