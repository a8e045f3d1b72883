# Fixed bugs

A few of these turned out to be no bugs.

<!-- go run ./tools/buglists writes this list. -->
- [A page of names mixed two states](bug-a-page-of-names-mixed-two-states.md)
- [Accepting a forced recovery left the cluster without any backup](bug-accepted-recovery-expires-the-last-backup.md)
- [Any local user could keep the nodes of a stopped cluster from starting](bug-access-any-user-keeps-a-node-from-starting.md)
- [A line in a take's declaration replaces root's software in everybody's tasks](bug-access-declaration-replaces-roots-software.md)
- [A store through a mapping is credited to whoever mapped the file last](bug-access-mapped-write-is-credited-to-the-last-mapper.md)
- [A pinned task read and deleted live files below a directory that was closed to its user](bug-access-pin-passes-a-closed-live-directory.md)
- [With `realmfs pin --live`, a user changes and deletes files of a read-only volume](bug-access-pin-writes-to-a-read-only-volume.md)
- [Root's `snapshot purge` followed a user's link, and deleted a file outside the shot](bug-access-purge-follows-a-users-link.md)
- [A reader's `take wait` fails just as the take becomes safe](bug-access-readers-take-wait-fails-as-the-take-ends.md)
- [A refused `take cancel` ends the take for good, and the audit has no line of it](bug-access-refused-cancel-ends-a-take-unrecorded.md)
- [Root's task of a take gives mode 777 to any file that a user's link names](bug-access-roots-take-task-follows-a-link-to-chmod.md)
- [`take begin` opens its directories to people who may not write in the shot](bug-access-take-opens-its-directories-to-the-wrong-group.md)
- [A take shows a limited credential what was deleted from a shot before it was handed over](bug-access-take-shows-a-vendor-the-past-of-a-moved-shot.md)
- [Any user reads a take's input that lies behind a directory closed to her](bug-access-take-shows-an-input-behind-a-closed-directory.md)
- [For a user who may not list the shot, the frames of an unsafe take are complete](bug-access-unlistable-shot-hides-an-unsafe-take.md)
- [A remount let go of the lease over dirty mapped pages](bug-admin-remount-lets-go-of-dirty-mapped-pages.md)
- [The upgrade's `remount` failed a mapping whose page another mount had written](bug-admin-upgrading-remount-fails-mapped-writes.md)
- [Announcements kept a write lease that had been recalled or voided](bug-announcements-keep-a-lease.md)
- [An untraced append could pass for a plain write after an answer that the kernel ignored](bug-append-at-a-size-that-the-kernel-kept.md)
- [A container's `RWF_APPEND` landed beyond the end, beside a write through another mount of its host](bug-append-is-judged-by-another-mounts-write.md)
- [A read of a shared log gave this mount's append in place of another mount's bytes](bug-append-shows-at-a-former-end.md)
- [After a chown, an append beside a stalled truncation held up its whole directory](bug-appender-locks-the-directory-after-a-chown.md)
- [On a full cluster, the rest of a write through a mount waited behind new writes](bug-begun-write-loses-its-turn-for-room.md)
- [The benchmark counted an unmounted directory's answers as wrong](bug-bench-blames-an-unmounted-directory.md)
- [A truncated file's count of blocks stayed too high on another mount](bug-blocks-stay-high-under-a-lease.md)
- [A cancelled take that has removed an undeclared pass leaves the shot safe, and a repeated job may differ](bug-cancelled-take-hides-a-removed-pass.md)
- [A cancelled take hides half a pass](bug-cancelled-take-hides-other-frames.md)
- [Changes wait for the unreachable writer of a mapped file, with their directory locked](bug-change-waits-for-a-mapped-files-writer.md)
- [Another mount's append landed in the middle of one `O_APPEND` write](bug-check-append-is-split-by-another.md)
- [A diff from a newer snapshot to an older one calls the wrong file changed](bug-check-backward-diff-blames-the-wrong-file.md)
- [While a rename waits for the servers, `..` in a moved directory fails with ESTALE](bug-check-dotdot-fails-during-an-outage.md)
- [On a full cluster, one write to a mapped file held up every change of its mount, deletions included](bug-check-full-cluster-holds-up-deleting.md)
- [`link` and `setxattr` are judged by the mode from before another mount's `chmod`](bug-check-link-is-judged-by-an-old-mode.md)
- [Opening a name that always existed gave ESTALE while another mount moved the file](bug-check-open-of-moved-file-gives-estale.md)
- [A descriptor with `O_PATH` refuses a file's new owner, with no limit of time](bug-check-path-descriptor-keeps-the-old-owner.md)
- [A forced recovery on the latest disks repeats a whole rollback, and takes later saves out of the shot](bug-check-recovery-on-latest-disks-undoes-saves.md)
- [Two mounts' plain writes cost other programs their mapped writes](bug-check3-plain-writes-cost-a-bystander-its-mapped-write.md)
- [A cut between two crews got a sound mount fenced](bug-check5-cut-between-crews-fences-a-sound-mount.md)
- [After a code has narrowed, `status` never calls its dead stores replaced](bug-check5-dead-stores-are-never-called-replaced.md)
- [Sound mounts were fenced when the metas' hung disks came back](bug-check5-hung-meta-disks-fence-sound-mounts.md)
- [The documented failback never succeeded if a shot with snapshots of its own was renamed meanwhile](bug-client-failback-stops-at-a-snapshotted-shot.md)
- [A client can have the timeline log that an operator fenced it](bug-client-forges-a-fence-in-the-log.md)
- [With a limited credential, the library refuses `MkdirAll` and `O_CREATE` of what exists](bug-client-library-refuses-what-exists.md)
- [One file with many extended attributes stopped a mirror](bug-client-many-xattr-names-stop-the-mirror.md)
- [Mapped writes were lost when their file was moved out of the writer's subtree](bug-client-mapped-writes-lost-when-file-leaves-subtree.md)
- [`mirror` and `sync` through a `--no-acls` source stored wrong modes and ACLs, and succeeded](bug-client-mirror-through-no-acls-changes-modes.md)
- [In a user's pinned task, `realmfs` commands ignore her supplementary groups](bug-client-pinned-commands-lose-the-users-groups.md)
- [In a user's pinned task, `sed -i`, `cp -p` and `shutil.copy2` drop ACLs, and let barred users in](bug-client-pinned-task-cannot-copy-acls.md)
- [A purge that might not delete snapshots removed the shot's files before it failed](bug-client-purge-without-the-role-empties-the-shot.md)
- [After a credential's renewal, `remount` is always refused, and a killed mount's files stay busy](bug-client-renewal-breaks-remount-and-restart.md)
- [A credential that is renewed during a `remount` leaves the mount refusing everything](bug-client-renewal-during-remount-loses-the-session.md)
- [A limited task loses its pin when the directory is moved out, if another task took that pin earlier](bug-client-shared-pin-goes-stale-for-a-limited-task.md)
- [`sync` without `--delete` removed a file that was saved at the destination during the run](bug-client-sync-deletes-a-file-saved-meanwhile.md)
- [`go test ./client` hung once](bug-client-tests-hung-once.md)
- [A frame that is written once is refused as "written again", if its writer has started a child](bug-client2-child-process-makes-a-frame-written-again.md)
- [After a remount, a file whose writer is killed, or was refused a write, is called complete](bug-client2-remount-finishes-a-dead-writers-frame.md)
- [After a remount, whole frames are refused for good](bug-client2-remount-spoils-whole-frames.md)
- [restic-snapshot backed up old bytes if the earlier snapshot was deleted while it compared](bug-client2-restic-keeps-old-bytes-if-the-earlier-snapshot-goes.md)
- [The gateway answered a copy within the share before it was confirmed](bug-client2-samba-copy-is-answered-before-it-is-confirmed.md)
- [`truncate` by path clears a dead writer's mark, and half a file is called complete](bug-client2-truncate-by-path-finishes-a-dead-writers-frame.md)
- [A call waits for as long as its mount's wall clock has been set back](bug-clock-set-back-holds-a-call.md)
- [Leaders whose clocks disagreed used up a schedule's hourly and daily places](bug-clocks-use-up-a-schedules-places.md)
- [A clone that takes a removed shot's name is safe without its pass](bug-clone-in-a-removed-shots-place-forgets-its-pass.md)
- [A close moved the ctime, so git rebase stopped](bug-close-moves-the-ctime.md)
- [Files that were closed just before their mount stopped stayed "still being written" for good](bug-closed-files-are-taken-for-abandoned.md)
- [A node of a local cluster can find its port taken by another cluster that is starting](bug-clusters-side-by-side-take-each-others-ports.md)
- [A save could be confirmed with all its copies in one failure domain](bug-commit-in-one-domain.md)
- [On a container's mount, a bystander made reads fail in a removed directory](bug-connector-bystander-fails-reads-in-a-removed-directory.md)
- [A task that read in its renamed live directory unmounted what others had there](bug-connector-displaced-task-unmounts-for-everybody.md)
- [A task that wrote its open frame in a replaced live directory exited with 0](bug-connector-frame-in-a-replaced-live-directory-exits-0.md)
- [The library's `Link` missed a name that was replaced](bug-connector-library-link-misses-a-replaced-name.md)
- [On a limited node, a strict task is refused a texture and succeeds](bug-connector-limited-nodes-strict-task-passes-over-a-refusal.md)
- [After a reset, a program whose mapping had kept its lock went on without it](bug-connector-mapped-lock-holder-passes-a-reset.md)
- [`getxattr` gives the former ACL of a mount's top or a `--live` directory](bug-connector-mount-point-keeps-an-old-acl.md)
- [Inside another task, a strict task is refused a texture and succeeds](bug-connector-nested-strict-task-passes-over-a-refusal.md)
- [`realmfs pin ... > >(tee log)` never ends](bug-connector-pin-waits-for-its-own-log-pipe.md)
- [A rollback does not fail a task that has made its inner live directory anew](bug-connector-rollback-misses-a-task-that-remade-its-directory.md)
- [`chmod -R g+s` made a mirror send every file again](bug-connector-setgid-resends-every-file.md)
- [A strict task finds no `.snap` in its input, and succeeds without its texture](bug-connector-strict-task-finds-no-snap-and-succeeds.md)
- [A strict task's user may not pass a directory above its input, and the task succeeds](bug-connector-strict-task-passes-over-a-closed-way.md)
- [A strict task is refused a snapshot in its live directory, and succeeds](bug-connector-strict-task-passes-over-a-refused-snapshot.md)
- [A strict task cannot read its texture while its credential has expired, and succeeds](bug-connector-strict-task-passes-over-an-expired-credential.md)
- [In a container, `sync` gave an unmapped owner's file to nobody](bug-connector-sync-gives-unmapped-files-to-nobody.md)
- [A task whose frame is redirected loses it to a rollback, and exits with 0](bug-connector-task-loses-its-redirected-frame-and-exits-0.md)
- [A task pins what is left of a version that a publish has just replaced](bug-connector-task-pins-a-version-that-is-being-removed.md)
- [A task with two volumes of one mount outlives a rollback, and exits with 0](bug-connector-task-with-two-volumes-outlives-a-rollback.md)
- [On a limited mount, `warm` counted truncated files that no cache had](bug-connector-warm-passes-over-truncated-files.md)
- [The console followed a swapped directory, under another's path](bug-console-follows-a-swapped-directory.md)
- [The console shows green where the commands say "not safe"](bug-console-has-a-verdict-of-its-own.md)
- [The console's list gave a false all-clear](bug-console-list-gives-a-false-all-clear.md)
- [The console carried a snapshot over from one view into another](bug-console-mixes-two-views.md)
- [The console went on saying what was no longer true](bug-console-says-stale-things.md)
- [The totals of a long rollback preview said the opposite](bug-console-totals-of-a-rollback-are-reversed.md)
- [On a container's mount, a diff from a user namespace misjudges its user's groups](bug-container-diff-misjudges-unnamed-groups.md)
- [A container's own mount refuses an asynchronous fsync](bug-container-mount-refuses-an-asynchronous-fsync.md)
- [A context can have more than seven bytes](bug-context-has-over-seven-bytes.md)
- [Control commands tell a user what modes hide](bug-control-commands-tell-too-much.md)
- [A sync of another source removed an interrupted copy's marker](bug-copies3-another-sync-approves-an-interrupted-copy.md)
- [A pass that sync had finished was judged by the destination's old range](bug-copies3-finished-pass-is-judged-by-the-old-range.md)
- [A send that the last release had left interrupted could not be resumed](bug-copies3-last-releases-interrupted-send-cannot-be-resumed.md)
- [A frame that had got a new hard link was "written again" in the copy](bug-copies3-new-hard-link-makes-a-copy-written-again.md)
- [restic-snapshot made no backup beside some thousands of unfinished frames](bug-copies3-restic-makes-no-backup-beside-many-unfinished-frames.md)
- [restic-snapshot restored half a frame of an unknown kind as finished](bug-copies3-restic-restores-half-a-frame-of-another-kind.md)
- [At level 4, sync and purge refused closed files that their own mount had written](bug-copies3-sync-and-purge-refuse-closed-files-at-level-4.md)
- [A take's task got ENOENT for the frame that it was writing](bug-copies3-task-cannot-read-its-own-open-frame.md)
- [A user could not sync into her own copy if its top was read-only](bug-copies3-user-cannot-sync-into-her-read-only-copy.md)
- [One hard link in a deep directory stopped a mirror](bug-copy-deep-hard-link-stops-the-mirror.md)
- [A second sync gives a copy another verdict than its original](bug-copy-loses-the-order-of-its-frames.md)
- [A mirror's copy lacked an empty directory called `.realmfs-sync-renames`](bug-copy-mirror-drops-directory-named-like-its-own.md)
- [A copy of a store's disk deleted the running store's index](bug-copy-of-a-disk-deletes-a-running-index.md)
- [A previous version of a folder gave another folder's files](bug-copy-previous-version-shows-another-folder.md)
- [The manual said that a workstation can delete a snapshot](bug-copy-samba-cannot-delete-a-snapshot.md)
- [Through Samba, a user deleted others' files from sticky and read-only directories](bug-copy-samba-user-deletes-what-she-may-not.md)
- [`sync` took a snapshot with wrong bytes once the last common one was deleted](bug-copy-sent-snapshot-keeps-old-bytes.md)
- [One huge empty file stalled a mirror](bug-copy-sparse-file-stalls-the-mirror.md)
- [`sync --delete` destroyed its source if that was named through a second mount](bug-copy-sync-deletes-its-own-source.md)
- [Any user could take setuid off anybody's file](bug-core-any-user-strips-setuid.md)
- [A long rollback shows the directory's restored mode over the files that it removes](bug-core-long-rollback-shows-new-mode-over-old-files.md)
- [One mount in one shot passed a quota on files](bug-core-one-mount-overshoots-a-file-quota.md)
- [While the metas are away, SIGTERM does not end a `realmfs pin` that is starting](bug-core-pin-ignores-term-in-an-outage.md)
- [A purge emptied a directory that had been moved out of its tree](bug-core-purge-empties-a-directory-moved-out-of-it.md)
- [A purge removed a frame that was saved while it ran, and reported success](bug-core-purge-removes-a-frame-saved-meanwhile.md)
- [After a rollback, two machines hold one exclusive lock](bug-core-rollback-lets-a-second-holder-take-a-lock.md)
- [A file that is renamed or linked while it is open is judged by its old size, so any amount passes a quota](bug-core-unsaved-file-passes-a-quota.md)
- [A used `--id` reports a rollback to another snapshot as done, if the two snapshots have one name](bug-core-used-id-reports-a-rollback-never-made.md)
- [A supervisor cannot release her holds after a second renewal that finds her mount without a session](bug-core2-holds-are-lost-to-a-second-renewal.md)
- [Revoking a renewed credential does not fence its sessions](bug-core2-revoked-renewal-keeps-its-session.md)
- [A rollback did not bring back whether a frame is unfinished](bug-core2-rollback-leaves-a-whole-frame-unfinished.md)
- [After a renumbering was rolled back, the shot was refused as "written again"](bug-core2-rollback-of-renumbered-frames-leaves-them-written-again.md)
- [A take is safe with a file that two runs wrote in turns, each part by an open of its own](bug-core2-take-accepts-a-file-that-two-runs-wrote-in-turns.md)
- [A take accepts a file that another run has emptied under its writer](bug-core2-take-accepts-a-frame-emptied-under-its-writer.md)
- [A take is safe with a PNG that is the head of a killed run on the tail of another](bug-core2-take-accepts-a-png-spliced-from-two-runs.md)
- [A writer that dies just after its `munmap` leaves its finished frame unfinished](bug-crash-after-munmap-spoils-a-finished-frame.md)
- [Half a second take is safe if tasks have crashed](bug-crashed-tasks-hide-half-a-take.md)
- [A snapshot that an operator had deleted returned after a recovery, with files that nobody could read](bug-deleted-rescue-snapshot-returns.md)
- [A first take is mixed if its tasks save twice and one frame ran ahead](bug-denoised-first-take-is-mixed.md)
- [Every directory that passed through a restored tree took room on every shard for good](bug-departures-fill-the-shards.md)
- [After a container's volume was renamed, every later task in it failed](bug-desk-moved-volume-fails-every-later-task.md)
- [On a container's mount, a task that root pins for a group's member is refused its show](bug-desk-pin-refuses-a-group-member-in-a-container.md)
- [The end of a pool's idle workers leaves a whole file unfinished](bug-desk-python-pool-leaves-a-whole-cache-unfinished.md)
- [After a chmod, reads waited for a paused writer on another mount](bug-desk-read-waits-for-a-paused-writer-after-a-chmod.md)
- [What a workstation makes in a new show is writable by everybody](bug-desk-samba-makes-shows-writable-by-all.md)
- [`df` showed a size of 0 on a new cluster, and after a change of leader](bug-df-shows-no-space.md)
- [A diff called a file changed, where one was removed and another added](bug-diff-lacks-a-removal.md)
- [A user's diffs fill the memory of a shared mount](bug-diffs-fill-a-mounts-memory.md)
- [On a limited mount, `du --snapshots` counted the hidden past of what was moved in](bug-du-counts-a-hidden-past.md)
- [Empty groups gathered on the store that held least](bug-empty-groups-gather-on-one-store.md)
- [`credential issue --subtree ""` gave access to the whole file system](bug-empty-subtree-allows-everything.md)
- [A program that ends with too many files open for writing can hang for good](bug-exit-waits-for-its-own-leases.md)
- [A false notice kept a store unhealthy](bug-false-notice-keeps-a-store-unhealthy.md)
- [A false report of a store stalled the timeline's leader](bug-false-report-stalls-the-timeline.md)
- [A fenced session could keep its locks for long, by telling of its closes one at a time](bug-fenced-session-keeps-its-locks.md)
- [Under a new leader, a client that waits for the only copy of a base is fenced](bug-fenced-while-waiting-for-the-only-copy.md)
- [Through a bind mount, a take's task reads its input live](bug-field-bind-mount-shows-a-task-live-inputs.md)
- [A take never accepts Blender's negative frames](bug-field-blender-negative-frames-are-never-accepted.md)
- [A comp of a cancelled take stays safe after the next take](bug-field-comp-of-a-cancelled-take-is-safe.md)
- [A comp of two layers stays safe after one is rendered again](bug-field-comp-of-two-layers-hides-an-outdated-one.md)
- [`snapshot delete --match '[!a]*'` deleted exactly the snapshots that the pattern excludes](bug-field-delete-match-deletes-the-opposite.md)
- [With a directory for each frame, a pass that has lost every frame is not missed](bug-field-frame-directories-hide-a-lost-pass.md)
- [Cut frames that no take declares pass, if they are named like a take's](bug-field-frames-beyond-a-take-are-unchecked.md)
- [A mount with an address that can never be dialled succeeds, and every call then waits for ever](bug-field-impossible-address-mounts-and-hangs.md)
- [A pass that is a link to nothing, or into an ignored directory, is safe](bug-field-link-to-nothing-passes-for-a-pass.md)
- [A fix of over 500 files finds the frames that it keeps absent, and is safe](bug-field-long-fix-finds-the-kept-frames-absent.md)
- [Two mixed takes are safe if the range has grown between them](bug-field-longer-range-hides-a-mixed-take.md)
- [A shot that has lost a pass is safe if its first frame has another name](bug-field-one-kept-frame-hides-an-emptied-pass.md)
- [The wrapper for OpenCue failed every frame of a backward range](bug-field-opencue-backward-range-is-refused.md)
- [A take that spells its padding otherwise does not replace the earlier one](bug-field-other-padding-does-not-replace-a-take.md)
- [An output with `$HIP` or backslashes was declared as it stood](bug-field-output-with-a-variable-is-taken-literally.md)
- [An unfinished pass is safe if a word such as `slate` is in its name](bug-field-pass-named-slate-is-not-checked.md)
- [`realmfs pin` refused a script that does not begin with `#!`](bug-field-pin-refuses-a-script-without-interpreter-line.md)
- [`access` said that a pinned directory could be written](bug-field-pinned-directory-claims-to-be-writable.md)
- [`snapshot purge` removed a shot although a snapshot was held before the answer](bug-field-purge-removes-a-shot-held-meanwhile.md)
- [Two mixed takes are safe if the pass was renamed in between](bug-field-renamed-pass-hides-a-mixed-take.md)
- [A second `--range` replaced the first in silence](bug-field-repeated-range-drops-the-first.md)
- [A rollback to a mixed snapshot makes its frames safe](bug-field-rollback-makes-a-mixed-snapshot-safe.md)
- [A shot that is split into two jobs is safe while the first has failed](bug-field-split-job-is-safe-with-half-its-frames.md)
- [An unfinished pass called `texture` is safe if the check starts at `render`](bug-field-texture-pass-unchecked-from-render.md)
- [After the rollback of any file, a pass that is then removed is not missed](bug-field-unrelated-rollback-hides-an-emptied-pass.md)
- [The path of an open file with over 17 links in use says "(deleted)"](bug-file-with-many-links-loses-its-path.md)
- [`upgrade finish` missed a server that had just gone back](bug-finish-misses-a-server-that-went-back.md)
- [An owner's rollback can undo others' work that the first releases moved in](bug-first-releases-moves-are-unknown.md)
- [A first take is mixed if a test frame's task crashes](bug-first-take-with-a-test-frame-and-a-crash-is-mixed.md)
- [`accept-recovery` gave up files that stores which were out could have saved](bug-fix-accepted-recovery-gives-up-decodable-files.md)
- [After a reset, a background child of a lock's former holder changes the tree](bug-fix-background-child-passes-a-lost-lock.md)
- [Two mounts that wrote from a mapping into each other's file waited for each other](bug-fix-crossed-copies-from-mappings-deadlock.md)
- [A pass is forgotten if the checked directory was removed and made again](bug-fix-emptied-pass-is-forgotten.md)
- [A pass with only one frame passes for a still](bug-fix-first-frame-passes-for-a-still.md)
- [In a half-upgraded cluster, remains gave older bytes with no error](bug-fix-half-upgraded-remains-serve-older-bytes.md)
- [Going back to a better disk deleted it, if any meta remembered its removal](bug-fix-idle-spare-makes-the-better-disk-drop-its-data.md)
- [A killed program that had only read a mapped frame left it unfinished](bug-fix-killed-reader-spoils-a-finished-frame.md)
- [A hung task that is killed after its retry on the same mount spoils the frame](bug-fix-killed-task-spoils-its-retry.md)
- [After a threaded writer is killed, `remount` is refused](bug-fix-killed-writer-blocks-remount.md)
- [A writer that is killed during an outage leaves a finished file](bug-fix-killed-writer-in-an-outage-is-finished.md)
- [A killed writer's file is finished if others write too](bug-fix-killed-writer-is-finished.md)
- [Frames that are published by hard links mix nothing](bug-fix-linked-frames-hide-a-mixed-take.md)
- [Until an upgrade was finished, a load waited out a pause of the file's writer](bug-fix-load-waits-until-the-upgrade-is-finished.md)
- [A socket or a FIFO was cut off once another mount had renamed it 17 times](bug-fix-many-renames-cut-a-socket.md)
- [No mirror runs through a mount in a container](bug-fix-mirror-refused-in-a-container.md)
- [A mirror stopped after it had taken back a transfer](bug-fix-mirror-stops-after-taking-back.md)
- [A mirror stopped for good at the remains of a snapshot](bug-fix-mirror-stops-at-remains.md)
- [A frame that was removed before its sequence was complete mixes it](bug-fix-missing-frame-is-called-mixed.md)
- [During a rolling upgrade, four of five metas did not come back from a power cut](bug-fix-mixed-crew-of-five-stays-down-after-a-power-cut.md)
- [A new shot is refused for another directory's past](bug-fix-new-shot-is-refused-for-another-directorys-past.md)
- [A finished shot such as `1001/beauty.1001.exr` is never safe](bug-fix-numbered-frames-in-their-own-directories-are-refused.md)
- [Frames that are saved twice are mixed, and a copy gets another verdict](bug-fix-order-of-predecessors-misjudges-takes.md)
- [A short outage beside a copy from a mapping lost mapped writes to another file](bug-fix-outage-beside-a-copy-loses-mapped-writes.md)
- [A pass with gaps passes for temporary files](bug-fix-pass-taken-for-temporary-files.md)
- [A first take is mixed if its frames are reopened and patched](bug-fix-patched-first-take-is-mixed.md)
- [A mirror fails `--when-complete`, and a render node names another's snapshot](bug-fix-provisional-names.md)
- [While a shot had remains, no later snapshot of it could be checked](bug-fix-remains-break-the-check-of-later-snapshots.md)
- [One lost file made a mount list nothing of its directory in remains](bug-fix-remains-hide-their-kept-directories.md)
- [The remains of a snapshot gave another file's bytes under a path](bug-fix-remains-serve-another-files-bytes.md)
- [A repeated rollback puts old copies where later saves were](bug-fix-repeat-covers-later-saves-with-old-copies.md)
- [A repeated rollback took back a later chmod of a directory](bug-fix-repeat-takes-back-a-later-chmod.md)
- [A killed writer's frame stays unfinished after a whole retry](bug-fix-retried-frame-stays-unfinished.md)
- [After a forced recovery a spare took the missing meta's seat, and the better disk deleted its data](bug-fix-spare-makes-the-better-disk-drop-its-data.md)
- [Half a second take is safe once every frame has been patched](bug-fix-stamped-headers-hide-half-a-take.md)
- [After a recovery, `status` said that clients were served while mounts waited](bug-fix-status-says-served-while-mounts-wait.md)
- [A `sync` of half a second take onto the first makes it safe](bug-fix-sync-hides-a-mixed-take.md)
- [Two files that rollbacks had made from one shared their locks](bug-fix-two-restored-files-share-their-locks.md)
- [A meta that booted again and its stand-in restarted each other for ever](bug-fix-two-runs-of-a-seat-restart-each-other.md)
- [`up` waited in silence on an older directory whose first crew was empty](bug-fix-up-hangs-on-an-old-empty-crew.md)
- [A founder that waited on an empty disk exited after the upgrade](bug-fix-waiting-meta-refuses-the-upgrade.md)
- [A page fault that waited for a paused mount held up readers, and saves of other files](bug-fix-waiting-page-fault-holds-up-readers.md)
- [`warm` refused a directory that it could not pin](bug-fix-warm-refuses-what-it-cannot-pin.md)
- [`--when-complete` waits for a directory whose frames were moved](bug-fix-when-complete-waits-for-a-safe-shot.md)
- [A task that has remade its inner live directory is no longer checked there](bug-fix11-task-that-cleans-its-inner-directory-is-never-checked.md)
- [Metas' disks that hang for just under 5 s at a time get a sound mount fenced](bug-fix13-crawling-meta-disks-fence-sound-mounts.md)
- [A backup that has lost its stores is restored without a word, after an older one was tried](bug-fix15-restore-misses-the-loss-of-stores-added-between-backups.md)
- [A whole backup from between two recoveries is refused](bug-fix15-whole-backup-is-refused-after-a-second-recovery.md)
- [A whole backup is refused after an older one was tried](bug-fix15-whole-backup-is-refused-after-stores-retired-between-backups.md)
- [A whole backup is refused if stores have moved during a recovery](bug-fix15-whole-backup-is-refused-beside-stores-at-new-addresses.md)
- [`restore --dir` takes stores outside its directory for silent](bug-fix15-whole-backup-is-refused-by-dir-beside-added-stores.md)
- [A worker that was killed while it filled a mapped frame left it finished](bug-fix2-killed-worker-leaves-a-finished-frame.md)
- [After a pause of another crew, an undo snapshot blocked its parent's rollback](bug-fix2-moved-undo-blocks-a-rollback.md)
- [An older pin kept a new one waiting for a shard that had left](bug-fix2-pin-waits-for-a-shard-that-left.md)
- [A pool that ended its idle workers left a finished frame unfinished](bug-fix2-pool-of-workers-spoils-a-finished-frame.md)
- [After a recovery, a shard that had left a directory haunted its snapshots](bug-fix2-recovered-shard-haunts-a-snapshot.md)
- [Of two torn rollbacks, a recovery served the earlier](bug-fix2-recovery-serves-the-earlier-of-two-rollbacks.md)
- [With read leases and stopped clocks, `rm -r` and others still change things through an old name](bug-fix2-rm-follows-an-old-name.md)
- [In a container, a plain write failed after another mount had shortened the file](bug-fix2-rotated-log-fails-a-plain-write.md)
- [A schedule stops while a shard that has left its directory is down](bug-fix2-schedule-stops-for-a-shard-that-left.md)
- [A truncation passed the mapped writes to its file, if its thread had once had ESTALE](bug-fix2-truncate-skips-stores-after-an-estale.md)
- [A snapshot that had waited for a shard had saves from after its date](bug-fix2-waiting-snapshot-is-misdated.md)
- [A large rename and another mount's truncation both get a quota's last room](bug-fix3-large-move-beside-a-truncation-passes-a-quota.md)
- [Many plain `ln` mark an open file as deleted](bug-fix3-ln-marks-an-open-file-deleted.md)
- [A task exits with 0 after writing a moved-in frame in a replaced live directory](bug-fix3-moved-in-frame-in-a-replaced-live-directory-exits-0.md)
- [On a container's mount, a task that only read fails for another's write](bug-fix3-reading-task-fails-for-anothers-write.md)
- [A repeated rollback undid a deletion that no disk had lost](bug-fix3-repeat-undoes-a-deletion-on-the-kept-crew.md)
- [A directory that came back was listed as empty](bug-fix3-returned-directory-is-dead.md)
- [Crossed copies on mounts in containers put parts of writes into snapshots](bug-fix3-ring-of-copies-puts-half-a-write-in-a-snapshot.md)
- [On a container's mount, a diff by root of a user namespace misjudges its groups](bug-fix3-rootless-root-diff-misjudges-groups.md)
- [A removed closed directory keeps users from any safe snapshot below its successor](bug-fix4-closed-forerunner-refuses-every-new-shot.md)
- [A forerunner tells which directories a closed one had](bug-fix4-forerunner-tells-names-in-a-closed-directory.md)
- [An open directory that was renamed was listed as empty](bug-fix4-renamed-open-directory-is-dead.md)
- [A task wrote frames in a replaced pinned shot, and exited with 0](bug-fix5-frames-in-a-replaced-pinned-shot-exit-0.md)
- [On a container's mount, a nested task exited with 0 without its frame](bug-fix5-nested-task-exits-0-without-its-frame.md)
- [A directory that left a staging directory under its own name was refused for another shot's pass](bug-fix6-staged-directory-that-keeps-its-name-is-refused.md)
- [On a container's mount, an open for writing can give ESTALE after a `chmod`](bug-fix8-open-goes-stale-after-a-chmod-in-a-container.md)
- [After the restore of a drain, `metas remove` and `metas drain` waited in silence](bug-fix9-metas-remove-hangs-after-a-restored-drain.md)
- [`--flush` waited without bound while the timeline kept changing its leader](bug-flush-begins-again-under-each-leader.md)
- [A flush and a rollback missed mapped writes, which then landed in the rolled-back file](bug-flush-skips-mapped-writes.md)
- [A recovery that forgets a stripe, together with one lost store, loses old files](bug-forgotten-stripe-and-lost-store.md)
- [A backup's coded files are lost after both stores of their parity were replaced at once](bug-forgotten-stripe-loses-both-descriptions.md)
- [A strict task that ran bash failed for its shell's former directory](bug-former-directory-fails-a-strict-task.md)
- [A frame's directory that is put back after a trial mixes its take](bug-frame-that-is-put-back-is-mixed.md)
- [One huge sparse picture holds up the check of a shot's frames](bug-frames-check-walks-every-hole.md)
- [Unfinished shots are "Safe to review", and finished ones never are](bug-frames-misread-names-and-headers.md)
- [`fsck` could run a meta out of memory](bug-fsck-fills-a-meta.md)
- [fsck misses the snapshots of a lost file that is rewritten while it runs](bug-fsck-misses-a-file-that-is-rewritten.md)
- [A cluster that filled up cut a `write` in two, and snapshots held its first part](bug-full-cluster-cuts-a-write.md)
- [`status` said healthy until a meta stopped for lack of room](bug-full-meta-is-healthy.md)
- [A farm that fills its share of a server's memory gets almost no answers](bug-full-share-answers-nobody.md)
- [`FuzzConnection` hung about once in 300 runs](bug-fuzz-connection-hangs.md)
- [A glance at deep files cost a shard twelve times what it was charged](bug-glance-at-deep-files-is-undercharged.md)
- [A glance at a deep file with several links costs a shard more than it is charged](bug-glance-at-deep-links-is-undercharged.md)
- [Part of a take was safe if one frame had been retried in both takes before it](bug-half-a-third-take-is-safe-after-two-retries.md)
- [Half of a rollback was served to whoever reached it by inode](bug-half-done-is-served-by-inode.md)
- [With TLS, a busy client's heartbeats waited behind its paced probes and cancellations](bug-heartbeat-waits-behind-a-paced-frame.md)
- [Among 10,000 sessions, a silent leader got every idle client fenced](bug-heartbeats-of-a-crowd-never-leave-a-silent-leader.md)
- [One failed read at a drained meta made its heir start empty](bug-heir-gives-up-on-a-refused-read.md)
- [Before Linux 6.16, a change can overtake a write-back that the kernel holds back](bug-held-back-write-back-is-overtaken.md)
- [Holes in a segment lost a version to an old index](bug-holes-and-an-old-index.md)
- [A hostile writer can reserve all the room, and write nothing](bug-hostile-reservations-fill-the-cluster.md)
- [With `--kernel-cache`, a short pause gave old names, modes and bytes](bug-kernel-cache-is-wrong-after-a-pause.md)
- [A late answer to a create brought back a lease, and the mount lost its writes](bug-lanes-bring-back-a-lease.md)
- [A mount could show a link count from before its own removal](bug-lanes-leave-old-link-counts.md)
- [Threads of one mount could overshoot a quota](bug-lanes-overshoot-a-quota.md)
- [A credential with over 20 KiB of paths is not renewed while its mounts run](bug-large-credential-is-not-renewed.md)
- [A late answer to a question about a quota brought back room](bug-late-answer-about-a-quota-brings-back-room.md)
- [A late answer could hide a new quota on an open file](bug-late-answer-calls-off-a-question-about-a-quota.md)
- [A late read condemned a copy that had just been repaired](bug-late-read-condemns-a-repaired-copy.md)
- [A launch stalled others' saves, and cost leaders their majority and clients their sessions](bug-launch-overruns-the-metas.md)
- [When thousands of mounts start a job, other nodes' saves stall](bug-launch-stalls-saves.md)
- [A leader kept its log for a stuck follower, whatever room was left](bug-leader-fills-its-disk-for-a-stuck-follower.md)
- [Any local user could make everybody's first `realmfs up` hang](bug-leads-any-user-stalls-up.md)
- [One unreadable block makes a meta panic after every start, and it never refills itself](bug-leads-bad-sector-crash-loops-a-meta.md)
- [A frame was declared lost although each of its blocks was sound on two disks](bug-leads-copies-damaged-in-different-blocks.md)
- [If the first of two name servers is silent, no new connection can be made to any server](bug-leads-dead-nameserver-blocks-every-dial.md)
- [If a spare dies as `shards add` makes a crew of it, `shards add` and `metas remove` never end](bug-leads-dead-spare-blocks-shards-add.md)
- [`snapshot diff` of a mistyped path says "No changes." and exits 0](bug-leads-diff-of-a-typo-says-no-changes.md)
- [Long after a full cluster has room again, a new descriptor gets ENOSPC for an earlier program's mapping](bug-leads-enospc-comes-later-with-room-free.md)
- [fsck says "No problems" while two of the three copies of the metadata have rotted](bug-leads-fsck-skips-the-followers.md)
- [A snapshot is "Safe to review" although the middle of a frame has been given up as lost](bug-leads-given-up-frame-is-safe-to-review.md)
- [On a shard with many hard links, a forced recovery never ended](bug-leads-hard-links-hang-a-recovery.md)
- [A store whose disk gives EIO for everything stays Healthy for as long as nobody uses it](bug-leads-idle-store-with-dead-disk-is-healthy.md)
- [One user's long paths make `schedule list`, `schedule remove` and `quota list` fail for everybody](bug-leads-long-paths-break-schedule-and-quota-lists.md)
- [A render client's writes of one byte all but stop repair while a store is silent](bug-leads-made-up-bases-starve-repair.md)
- [Opening a hard link of a mapped file gave ESTALE](bug-leads-mapped-file-with-many-links-gives-estale.md)
- [Two programs held one exclusive open file description lock at the same time](bug-leads-ofd-lock-dropped-by-earlier-close.md)
- [A mount that was not fenced lost its open files that had no name](bug-leads-open-removed-file-lost-without-a-fence.md)
- [Rewriting one small file gives ENOSPC on a cluster that is 6% full](bug-leads-overwriting-fills-the-cluster.md)
- [The timeline had a store's proof that events were lost, forgot it, and went on as healthy](bug-leads-proof-of-old-disks-is-forgotten.md)
- [An ordinary user makes a quota's usage wrap round, so that it shows 0 B and never fills](bug-leads-quota-usage-wraps.md)
- [A clone that was refused when it was resumed left its hidden copies for good, and the shard's audit failed](bug-leads-refused-clone-leaves-its-copies.md)
- [A read-only client that repeats call numbers takes a server's memory outside every budget](bug-leads-repeated-call-numbers-leak.md)
- [A store that was restarted more often than its scrub takes never checked its last groups](bug-leads-scrub-starts-over-at-each-restart.md)
- [After a fence, a write() that returned a count was lost, and later changes succeeded](bug-leads-short-write-counts-as-a-report.md)
- [After `stores remove`, `realmfs up` fails and no longer restarts dead mounts](bug-leads-up-fails-after-stores-remove.md)
- [With read leases, the top directory and root's descriptors were judged by an old mode](bug-leases-judge-by-an-old-mode.md)
- [A refused mapped write was dropped in silence, and `done` was saved after it](bug-ledger-mapped-write-dropped-in-silence.md)
- [A user's name for a directory locked out limited credentials](bug-ledger-name-of-a-directory-locks-out-a-credential.md)
- [A store in a third failure domain stopped all writes](bug-ledger-new-store-stops-all-writes.md)
- [A short outage of the servers cost a sound mount its mapped write](bug-ledger-outage-fails-a-mapped-write.md)
- [A task exited with 0 though its frame was in a replaced directory inside a live one](bug-lib5-frame-in-a-replaced-inner-directory-exits-0.md)
- [The library's `Sync` succeeded after the writes of an interrupted `Close` were lost](bug-lib5-library-sync-confirms-a-lost-write.md)
- [A mirror overwrote a hard link outside its destination if the source had one outside too](bug-lib5-mirror-overwrites-a-link-outside-again.md)
- [`pin` ran its command in another directory than its caller's](bug-lib5-pin-runs-in-another-directory.md)
- [A sent snapshot was recorded as another shot's](bug-lib5-sent-snapshot-gets-another-shots-origin.md)
- [`sync` failed where a directory took the place of an unfinished file](bug-lib5-sync-fails-where-an-unfinished-file-changes-type.md)
- [`sync` lost an edit at its destination if the source renamed its directory](bug-lib5-sync-loses-an-edit-in-a-renamed-directory.md)
- [A mirror and a program that mapped a file of its destination waited for each other](bug-library-mirror-and-mapping-wait-for-each-other.md)
- [A mirror overwrote a hard link outside its destination](bug-library-mirror-overwrites-a-link-outside.md)
- [One id rolled back twice, if the library had used it first](bug-library-one-id-rolls-back-twice.md)
- [A user's `sync` of a read-only directory left its destination reserved](bug-library-read-only-copy-stays-reserved.md)
- [The library's `RemoveAll("")` emptied the whole file system](bug-library-remove-all-of-nothing-removes-everything.md)
- [`sync` with a render credential left its destination reserved](bug-library-render-sync-leaves-destination-reserved.md)
- [A mirror stopped for good once its credential was renewed under another name](bug-library-renewed-credential-stops-the-mirror.md)
- [A reservation dropped a store to a mapping](bug-library-sync-drops-a-mapped-write.md)
- [A cache whose writer was killed after 4 KiB is safe to review](bug-limit-cut-cache-is-safe-to-review.md)
- [A snapshot had one user's marker without another's earlier mapped write](bug-limit-done-without-other-users-mapped-write.md)
- [A mapped write that msync had confirmed was partly lost](bug-limit-mapped-write-is-merged-away.md)
- [A mapped write from before a rollback landed in the restored file](bug-limit-stuck-mapping-writes-into-rollback.md)
- [Two nodes both win the same claim by `rename`](bug-limit-two-nodes-win-one-rename.md)
- [The audit, the list of clients, a diff and a refused deletion tell a limited credential of the outside](bug-limited-credential-learns-of-the-outside.md)
- [After a fence, `linkat` of an `O_TMPFILE` gave ENOENT](bug-link-after-a-fence-says-missing.md)
- [The simulation expected another link count after a file's second rollback](bug-link-count-after-a-second-rollback.md)
- [Listing a directory in a snapshot holds up commits for all its names of other times](bug-listing-a-snapshot-stops-commits.md)
- [Two listings seemed stale on machines whose clocks were 30 ms apart](bug-listings-stale-under-skew.md)
- [Lists and diffs escaped a client's budget of time](bug-lists-and-diffs-are-not-charged.md)
- [Listing schedules, deeds or snapshots in a deep tree holds up a whole group](bug-lists-of-a-deep-tree-stop-commands.md)
- [The judge said that a schedule had let go one of its newest snapshots](bug-load-cuts-sequences.md)
- [Naming the files of a lost version can take all of a meta node's memory](bug-locate-holds-every-use.md)
- [A counter lost half of its increments under a separate lock file](bug-lock-file-stale-read.md)
- [After `clients reset`, a program that has lost its lock goes on as if it had it](bug-lock-holder-goes-on-after-a-reset.md)
- [A mount is fenced while one long commit crosses a very slow link](bug-long-commit-on-a-slow-link-is-fenced.md)
- [`fsck` fails, and nothing can be given up, if a lost file has many long paths](bug-long-paths-of-a-lost-file-stop-fsck.md)
- [With TLS, one long write gets ENOSPC though it fits](bug-long-write-exceeds-its-share.md)
- [A mount's lookups waited for seconds while tasks started on its machine](bug-lookups-wait-for-the-table-of-mounts.md)
- [A shard that was put back to the middle of a recovery could get a loop in its tree, and hang](bug-lost-shard-makes-a-loop.md)
- [An `O_TMPFILE` file that had lost its writes in a fence could still be linked](bug-lost-unnamed-file-can-be-linked.md)
- [If most frames have the wrong size, `take status` names the right ones](bug-majority-of-wrong-size-hides-the-frames-to-requeue.md)
- [One credential's sessions stop `realmfs clients`, so nobody can be fenced](bug-many-sessions-cannot-be-listed.md)
- [Mappings, sendfile and splice showed old bytes without limit](bug-mapped-pages-stay-old.md)
- [A store to a mapping was lost when other machines had taken the credential's write leases](bug-mapped-store-lost-when-leases-run-out.md)
- [After a rollback, a mapped writer's close gave EIO, and not ESTALE](bug-mapped-writer-gets-eio-after-a-rollback.md)
- [A mapping gets SIGBUS beside its mount's cached appends, when another mount lengthens the file](bug-mapper-gets-sigbus-beside-cached-appends.md)
- [A mapping that began just after a fence got EBUSY from its close](bug-mapping-after-a-fence-gets-ebusy.md)
- [A mended frame hides half a take](bug-mended-frame-hides-half-a-take.md)
- [A fix stays outdated if its tasks update a progress file that the outdated take has written](bug-mends4-fix-is-outdated-by-a-progress-file.md)
- [A comp fails once a later take has declared a frame that it looks for](bug-mends4-later-take-fails-a-comp-that-probes-past-its-range.md)
- [A render that misses `smoke0003` of a running take below its input is safe](bug-mends4-missed-frame-without-a-separator-is-unseen.md)
- [A comp without a record stays safe if it writes below its source's input](bug-mends4-unrecorded-comp-below-a-scene-directory-stays-safe.md)
- [A comp without a record stays safe when a take that was begun beside it replaces its source](bug-mends4-unrecorded-comp-outlives-its-replaced-source.md)
- [A take without a record is not outdated with the frames that it was made from](bug-mends4-unrecorded-take-is-not-outdated-with-its-source.md)
- [A meta behind a slow link never catches up, and an heir never gets its seat's data](bug-meta-copy-collapses-on-a-slow-link.md)
- [`du --snapshots` missed a shot that was moved in](bug-meta-du-snapshots-misses-a-moved-shot.md)
- [One mount puts 20 GiB under a quota of 1 MiB, through a file that it had open](bug-meta-open-file-passes-its-new-quota.md)
- [A shard's new leader took a full quota for empty](bug-meta-quota-forgotten-by-a-new-leader.md)
- [A restart during `shards add` left the new shard's replicas with different records](bug-meta-shard-added-beside-a-restart-diverges.md)
- [A meta that lost power during its first start never started again](bug-meta-stopped-in-its-first-start.md)
- [A meta whose disk takes just under 5 s for each call keeps leading](bug-meta-with-a-crawling-disk-keeps-leading.md)
- [A copy lost the frame range that its source inherited](bug-mirror-loses-an-inherited-range.md)
- [`mirror --once --overwrite` left the destination's changes](bug-mirror-once-does-not-overwrite.md)
- [A mirror overwrote what was saved at its destination during a transfer, or after one was interrupted](bug-mirror-overwrites-writes-at-its-destination.md)
- [A mirror took its own late close for a change at its destination](bug-mirror-takes-a-late-close-for-a-change.md)
- [A mirror with nothing to send leaves its destination reserved](bug-mirror-with-nothing-to-send-stays-reserved.md)
- [With no snapshot of the first take, frames that come in new directories mix nothing](bug-mixed-take-in-new-directories.md)
- [Half a second take is safe if its frames were removed first, or in a copy](bug-mixed-takes-without-a-snapshot.md)
- [A store that had been written back before a fence was lost in silence if another process that maps the file had an error](bug-mount-accepted-store-is-reported-to-the-wrong-process.md)
- [A detached mount held, or unmounted, the file system that had its directory next](bug-mount-acts-on-another-mount-at-its-directory.md)
- [A `fallocate` and a cached read waited for each other, until the read failed](bug-mount-allocation-and-read-wait-for-each-other.md)
- [A change in the top waited for its own lock, 5 s for each mapped file](bug-mount-change-waits-for-the-top-that-it-has-locked.md)
- [A `chgrp` or a rename on another mount cut off a socket or a FIFO](bug-mount-chgrp-elsewhere-cuts-sockets-and-fifos.md)
- [A `chmod -R` on one machine unmounts volumes on another](bug-mount-chmod-beside-a-rename-unmounts-volumes.md)
- [A mount that was writing a file ignored another mount's `chmod`](bug-mount-chmod-ignored-while-file-is-written.md)
- [When a mount was stopped, close gave EINTR for data that was then lost](bug-mount-close-says-eintr-for-lost-data.md)
- [In a container, a harmless signal makes a stalled fsync and the following close fail](bug-mount-container-fsync-eintr.md)
- [In a container, a killed caller stays until the servers are back](bug-mount-container-killed-caller-hangs.md)
- [A store through a mapping was lost beside a copy_file_range to other bytes of the file](bug-mount-copy-loses-mapped-stores.md)
- [cp copied zeros where a mapping on the same mount had stored data](bug-mount-cp-of-mapped-file-gives-zeros.md)
- [After a fence, a snapshot had the done marker without its frame, and no program saw an error](bug-mount-done-marker-without-frame.md)
- [After another mount has moved the working directory, ../ reads, writes and deletes in the old parent](bug-mount-dotdot-acts-in-old-parent.md)
- [A fenced client went on writing under a lock that it had lost, and replaced the next holder's work](bug-mount-fenced-lock-holder-writes-on.md)
- [A fenced mapping's store was refused, and later saved through a new mapping](bug-mount-fenced-store-accepted-later.md)
- [Two programs held one exclusive flock at the same time](bug-mount-flock-dropped-by-earlier-close.md)
- [Two programs that turn a shared `flock` into an exclusive one wait for ever](bug-mount-flock-upgrades-hang.md)
- [On a full cluster, a store to space that posix_fallocate reserved is dropped in silence, and later writes succeed](bug-mount-full-cluster-drops-mapped-stores.md)
- [When the cluster fills up, accepted writes hang for 90 s and are then thrown away](bug-mount-full-cluster-loses-accepted-writes.md)
- [A mount could die after a directory's name went and returned during its own rename](bug-mount-gives-a-forgotten-node.md)
- [With `--kernel-cache`, `copy_file_range` from an open descriptor ends at the file's old size, long after 1 s](bug-mount-kernel-cache-copy-ends-at-old-size.md)
- [Killing a reader threw away another program's mapped stores, and its fsync then gave EINTR for ever](bug-mount-killed-reader-drops-others-stores.md)
- [A stat or an open of a file that had grown could not be killed while the stores were away](bug-mount-killed-stat-waits-for-a-page.md)
- [A load from the last page of a file that another mount had shortened hung, beside fstat or write](bug-mount-last-page-of-a-shrunk-file-hangs.md)
- [After a fence, the close of a later program counted as the report of an earlier one's loss](bug-mount-later-process-passes-for-the-writer.md)
- [After a lock, `fstat` showed a removed file as linked](bug-mount-lock-leaves-old-attributes.md)
- [After a lock the kernel kept the old size, so confirmed stores were lost and mappings got SIGBUS](bug-mount-lock-leaves-old-size.md)
- [After a lock, another open file kept its old size](bug-mount-lock-leaves-other-files-old-size.md)
- [A snapshot waited for a whole cp, if its target was renamed meanwhile](bug-mount-long-copy-holds-up-snapshots.md)
- [One long write, or hundreds of stalled ones, got a mount fenced](bug-mount-long-write-gets-mount-fenced.md)
- [An error to a later program with the same process id counted as the report of a lost store](bug-mount-lost-store-is-reported-by-process-id.md)
- [After a fence, a mapping's stores were lost in silence if another process that maps the file had had an error](bug-mount-lost-store-is-reported-to-the-wrong-process.md)
- [Thousands of first writes beside one long write() make a step that the shard refuses, and the session is lost](bug-mount-many-writers-lose-the-session.md)
- [A snapshot has a client's done marker without the mapped stores that came before it](bug-mount-mapped-store-missing-before-done.md)
- [A mapping undid another mount's confirmed writes to bytes that it never touched](bug-mount-mapping-overwrites-other-mounts-writes.md)
- [A `chown` of many open files took a thread of the mount for each](bug-mount-new-owners-take-a-thread-each.md)
- [A user passed a working directory that another mount had just closed](bug-mount-old-mode-of-a-busy-working-directory.md)
- [A mount by autofs or `x-systemd.automount` hung, and any mount from fstab kept its caller's directory busy](bug-mount-on-demand-hangs.md)
- [A file that was opened while a write waited got a second inode for good](bug-mount-open-during-a-wait-splits-the-file.md)
- [A page whose read an append had put off could lose stores to the appended bytes](bug-mount-page-read-during-an-append-loses-stores.md)
- [A rename that meets the start of a write makes a snapshot wait for a paused client](bug-mount-raced-rename-makes-a-snapshot-wait.md)
- [After two mounts race to rename a directory, `..` leads into one that was never its parent](bug-mount-raced-rename-misleads-dotdot.md)
- [After a raced `rmdir`, a working directory that is full of frames lists as empty](bug-mount-raced-rmdir-empties-a-working-directory.md)
- [An fsync through another descriptor succeeded, though the mapped stores that it wrote back were refused](bug-mount-readers-fsync-confirms-a-refused-store.md)
- [On the paths of older kernels, a rename and a write wait for each other for ever](bug-mount-rename-deadlocks-with-a-write-on-old-kernels.md)
- [Renaming a shared log lets another machine write into the middle of one `write`](bug-mount-rotated-log-splits-an-append.md)
- [A running program's path said "(deleted)" after another mount had removed a different hard link](bug-mount-running-program-loses-its-path.md)
- [After a fence, a script that closed its own redirection left a done marker without its frame](bug-mount-shells-close-counts-as-a-report.md)
- [A reader that mapped a growing file got SIGBUS inside the size that fstat gave it](bug-mount-sigbus-within-fstat-size.md)
- [One unprivileged writer stops all saves and snapshots on a healthy mount, and gets it fenced](bug-mount-slow-writer-gets-mount-fenced.md)
- [A splice was taken for a part of its thread's next write](bug-mount-splice-taken-for-a-write.md)
- [Writes under O_DSYNC were undone by a mapping of other bytes](bug-mount-sync-write-lost-beside-mmap.md)
- [A large `RWF_APPEND` overwrote another mount's bytes, if anybody called `stat` meanwhile](bug-mount-synchronous-append-overwrites-other-mounts-bytes.md)
- [`truncate` by path lands in the middle of a write that has waited for another mount](bug-mount-truncate-by-path-tears-a-waiting-write.md)
- [Old contents came back after an open with O_TRUNC](bug-mount-truncated-file-gets-old-bytes-back.md)
- [An open with `O_TRUNC` lands in the middle of another program's `write`](bug-mount-truncating-open-tears-a-write.md)
- [Two mappings on one mount lost each other's stores, after another mount had renamed the file](bug-mount-two-mappings-after-rename.md)
- [A snapshot had half of a write that had waited for the top](bug-mount-wait-for-the-top-cuts-a-write.md)
- [A write that lengthened a file showed zeros in place of another mount's bytes](bug-mount-write-uncovers-false-zeros.md)
- [A change left stores out if their file was also mapped as another node](bug-mount-writes-back-another-node.md)
- [After another mount's `chown`, the former owner can still touch the file by a descriptor](bug-mount3-former-owner-touches-by-descriptor.md)
- [A mount's own rename of a file that another mount writes gives no inotify event](bug-mount3-own-rename-of-a-shared-log-is-unseen.md)
- [Publishing a directory by rename gives ESTALE in one round of ten](bug-mount3-publishing-a-directory-gives-estale.md)
- [A remount makes a rename of one file over another fail with ESTALE](bug-mount3-remount-fails-a-raced-rename.md)
- [A truncation by path makes a file that was never closed count as "written again"](bug-mount3-truncate-by-path-makes-an-open-frame-written-again.md)
- [A writer that has emptied its file by path, and is then killed, leaves half a frame that is called complete](bug-mount3-truncate-by-path-spares-a-killed-writers-frame.md)
- [Mounts that moved large files in at once passed a quota](bug-mounts-move-large-files-past-a-quota.md)
- [A safe snapshot is refused once its directory has taken the name of a removed one](bug-move-changes-an-old-snapshots-verdict.md)
- [With `--kernel-cache`, a moved directory's name was sometimes never kept again](bug-moved-directorys-name-is-never-kept.md)
- [A recovery served half of a cloned directory that had been moved out after a later rollback](bug-moved-out-copy-is-half-made.md)
- [A recovery served half of a rollback in a directory that had been moved out of the target](bug-moved-out-of-a-torn-rollback.md)
- [A recovery served half of the first of two rollbacks, in a directory that had been moved out after both](bug-moved-out-of-an-earlier-torn-rollback.md)
- [Moving or removing a directory hides its deeds from a limited supervisor](bug-moving-a-directory-hides-its-deeds.md)
- [A mount loses its writes if they are below about a thousand quotas](bug-nested-quotas-lose-writes.md)
- [A credential could not be renewed once one of its subtrees was removed](bug-no-renewal-after-a-subtree-is-removed.md)
- [A write can get ENOSPC while there is room](bug-no-space-with-room-free.md)
- [The same old disks, started twice, served half a rollback](bug-old-disks-twice-serve-half-a-rollback.md)
- [A mirror of the last release skips a snapshot that was being checked](bug-old-mirror-skips-a-checked-snapshot.md)
- [A user opened a file after another mount had closed its directory with `chmod 700`](bug-old-mode-of-a-directory.md)
- [A mount of level 3 drops mapped writes when a wait for their file times out](bug-old-mount-drops-a-write-back-for-a-timeout.md)
- [A mount of level 3 passes half a take once the cluster is at level 4](bug-old-mount-passes-half-a-take.md)
- [With TLS, honest mounts on one address waited half a minute for idle stores](bug-one-address-shares-62-megabytes.md)
- [One credential takes a shard's lines, all running rollbacks, or all schedules](bug-one-credential-takes-a-whole-line.md)
- [A supervisor of one subtree can use up the numbers of rollbacks and clones](bug-one-supervisor-uses-up-all-rollbacks.md)
- [One user of a mount takes all the schedules](bug-one-user-takes-all-schedules.md)
- [One user's pinned tasks fill the memory of a shared mount](bug-one-users-tasks-fill-a-mount.md)
- [A recovery was accepted while a forgotten stripe's parity was down, and a file was lost](bug-operator-accept-passes-while-parity-is-down.md)
- [A backup kept the wrong records of one follower](bug-operator-backup-keeps-a-followers-wrong-records.md)
- [A recovery that was forced beside a restored meta became a restore, and set the sound disks aside](bug-operator-forced-recovery-beside-a-restored-meta.md)
- [fsck failed for remains that a shard had trimmed](bug-operator-fsck-fails-for-returned-remains.md)
- [A removed store that turned up with given-up data was refused, and told to empty itself](bug-operator-given-up-store-returns-and-is-told-to-empty-itself.md)
- [A schedule on an old disk deleted snapshots before the recovery was accepted](bug-operator-old-schedule-deletes-kept-snapshots.md)
- [A flipped bit in an archive file's footer crashed the leader](bug-operator-one-bit-in-the-archive-crashes-the-leader.md)
- [An outvoted meta left a lagging one behind, and their group stopped](bug-operator-outvoted-meta-stalls-a-lagging-one.md)
- [restic-snapshot kept a replaced directory's bytes if it was given the snapshots of an ancestor](bug-operator-restic-backup-has-another-directorys-bytes.md)
- [A restore undid a revocation after stores had been added](bug-operator-revocation-undone-after-stores-were-added.md)
- [With the right disks back, new shows stayed in lost+found](bug-operator-right-disks-leave-shows-in-lost-and-found.md)
- [After a recovery, a rollback overwrote the wrong file](bug-operator-rollback-after-recovery-hits-wrong-file.md)
- [A backup that was restored a second time took the first restore's seats and shards, and did not start](bug-operator-same-backup-restored-twice-takes-lost-roster.md)
- [A second restore of one backup emptied the disks of a crew that had been added since the first](bug-operator-second-restore-deletes-a-later-crew.md)
- [A better disk that had once met the recovered crew was discarded again when it was put back](bug-ops-better-disk-cannot-be-put-back.md)
- [After a failover a comp cannot go on, though its input was mirrored](bug-ops-comp-cannot-go-on-in-its-mirror.md)
- [While sync ran, its copy of a mixed shot was approved as complete](bug-ops-copy-of-a-mixed-shot-is-complete-at-first.md)
- [A crew that was restored alone served, but ignored every later roster](bug-ops-crew-restored-alone-ignores-the-roster.md)
- [Crews that were restored from different backups served a mixed tree, and called it healthy](bug-ops-crews-restored-from-different-backups.md)
- [A dry run listed nothing, and the run then changed a range or replaced a file](bug-ops-dry-run-misses-the-range-and-links.md)
- [`du --snapshots` of the root missed the data that a purged shot's take still kept](bug-ops-du-misses-what-a-purged-shots-take-keeps.md)
- [After a restart of the mirror, the copy of a complete shot was "written again"](bug-ops-interrupted-copy-is-written-again.md)
- [After a second restore, stores with live data were refused, and told to empty themselves](bug-ops-live-store-is-told-to-empty-itself.md)
- [`backup create --keep 1` did not free what was removed just before it](bug-ops-new-backup-keeps-deleted-data.md)
- [A purge removed up to half of the frames that were saved during it](bug-ops-purge-removes-a-frame-saved-meanwhile.md)
- [The advised repeat of a revocation revoked the replacement](bug-ops-repeated-revoke-revokes-the-replacement.md)
- [A restore advised missing data beside a whole backup](bug-ops-restore-advises-missing-data-beside-a-whole-backup.md)
- [After a restore, `status` waited for a drain that waited for the operator](bug-ops-restored-drain-blames-the-spare.md)
- [A restore undid a revocation that had succeeded while a recovery awaited acceptance](bug-ops-revocation-undone-by-a-restore.md)
- [Sending a snapshot failed on a frame that it had yet to copy](bug-ops-send-judges-a-frame-before-its-turn.md)
- [When the lost disks turned up after a restore, a spare made every meta discard them](bug-ops-spare-makes-returned-disks-unusable.md)
- [A sync erased the acceptances of frames that it skipped, and kept no snapshot](bug-ops-sync-erases-acceptances-of-skipped-files.md)
- [A sync that copied nothing made a dead writer's half frame complete](bug-ops-sync-finishes-a-half-frame-that-it-skips.md)
- [A sync copied half a frame as finished, if its writer began after the directory was listed](bug-ops-sync-misses-a-frame-that-is-begun-meanwhile.md)
- [The snapshot of a user's sync had directories that the sync had already made writable](bug-ops-sync-snapshot-has-unlocked-directories.md)
- [After an upgrade, a mirror that still ran dropped every take's acceptances](bug-ops-upgraded-site-mirrors-without-acceptances.md)
- [`fsck --give-up` condemned files whose stores came back while it asked](bug-ops2-give-up-condemns-files-that-have-come-back.md)
- [After a restore, the draft of a check that had ended stalled a mirror](bug-ops2-restored-draft-stalls-a-mirror.md)
- [Coded pieces in the trash kept a restored cluster unhealthy](bug-ops2-trashed-pieces-keep-a-restore-unhealthy.md)
- [An expired backup was restored without a word](bug-ops5-expired-backup-is-restored-without-a-word.md)
- [A finished upgrade was undone by a restore](bug-ops5-finished-upgrade-is-undone-by-a-restore.md)
- [Metas of the old release stopped every upgraded store](bug-ops5-old-metas-stop-every-upgraded-store.md)
- [Repair skips the backup that a recovery keeps](bug-ops5-repair-skips-the-backup-that-a-recovery-keeps.md)
- [Running stores forgot the new metas](bug-ops5-running-stores-forget-the-new-metas.md)
- [The log of overdue requests left some out](bug-overdue-requests-are-undercounted.md)
- [An overload of hundreds of stores went on after its load had ended](bug-overloaded-stores-never-recover.md)
- [Mounts that share an address and use up its budget wait minutes for a `stat`](bug-paced-calls-starve.md)
- [A write that was refused for given-up bytes lost the stores that it covered, in silence](bug-patch-of-lost-bytes-hides-lost-stores.md)
- [A patch of coded data left three copies in the trash for a week](bug-patched-coded-file-stays-in-the-trash.md)
- [After a pause that its clocks did not show, an open descriptor read bytes that were overwritten long before](bug-paused-vm-reads-old-bytes.md)
- [A limited client can read what a truncation cut off a file before that was moved in](bug-permit-shows-what-was-cut-off.md)
- [Beside a dead store, one that kept pausing left their groups without writes in each pause](bug-placement-pausing-beside-a-dead-store.md)
- [A client could be fenced while it waited for the only store that had its data](bug-placement-restart-is-missed.md)
- [A confirmed rollback took back a directory's time that was set after its preview](bug-promise-confirmed-rollback-takes-unseen-times.md)
- [In an outage, a killed program stayed half a second for each file that it had written](bug-promise-killed-writer-waits-for-each-file.md)
- [A mount's short pause costs a sound mount a mapped write](bug-promise-short-pause-costs-another-mount-its-write.md)
- [A slow link carries a mount's first read two or three times](bug-promise-slow-link-carries-a-read-twice.md)
- [On a busy mount, a command's proof failed now and then with EIO](bug-proof-fails-on-a-busy-mount.md)
- [The pruner could take a pinned task's binds away, once a live directory above them was removed](bug-pruner-drops-a-view.md)
- [A write that fitted its quota could get EDQUOT](bug-question-about-a-quota-refuses-a-write-that-fits.md)
- [On a full cluster, a mount's writes waited for room the longer, the more there were](bug-queue-for-room-stretches-the-wait.md)
- [A mount missed a new quota when the answer to its commit was lost](bug-quota-missed-after-a-repeated-commit.md)
- [Through holes, each mount could take all the room of a quota](bug-quota-overshot-through-holes.md)
- [`rack3` and `Rack3` were two failure domains](bug-rack-in-two-cases-is-two-domains.md)
- [A meta put back on a backup could undo a forced recovery, together with the meta that it abandoned](bug-raft-backup-meets-abandoned-meta.md)
- [A comparison that met rot made several metas give up their data at once](bug-raft-comparison-meets-rot.md)
- [Draining a healthy meta deleted the second copy of confirmed changes, so one lost disk lost them](bug-raft-drain-drops-second-copy.md)
- [A drained meta reported rot that was not there](bug-raft-drained-meta-reports-rot.md)
- [Draining all three metas of a crew stopped the cluster for good](bug-raft-draining-a-crew-hangs.md)
- [Metas that all started on empty directories founded a new cluster, and told mounts that confirmed files did not exist](bug-raft-empty-metas-serve-an-empty-tree.md)
- [After `force-recovery` at the surviving meta, its empty stand-in still waited](bug-raft-forced-survivor-leaves-stand-ins-waiting.md)
- [A drain never ended if its spare had once been given a dead meta's seat, and lost it](bug-raft-former-heir-never-copies-again.md)
- [After a forced recovery, half of a rollback was served as the live tree](bug-raft-half-done-rollback-is-served.md)
- [One meta whose disk hangs keeps leading, and stops its shards for as long as it hangs](bug-raft-hung-disk-leader-keeps-leading.md)
- [The last founder could not refill itself once the other two had been replaced](bug-raft-last-founder-cannot-refill.md)
- [After a forced recovery, one meta that returned with its old disk destroyed all that was saved since](bug-raft-lost-disk-returns-after-recovery.md)
- [A forced recovery showed the contents of private directories to every user](bug-raft-lost-found-shows-private-files.md)
- [In a crew of five, an old disk vouched for an empty one](bug-raft-old-disk-vouches-for-an-empty-one.md)
- [After a crew started on old disks under running mounts, a write landed in another client's file, and a snapshot changed](bug-raft-old-disks-write-lands-in-other-file.md)
- [One meta with a wrong clock fences every mount whose credential can expire, and status says healthy](bug-raft-one-wrong-clock-fences-mounts.md)
- [A forced recovery that lost nothing left a shot without any of its scheduled snapshots](bug-raft-recovery-deletes-all-scheduled-snapshots.md)
- [A meta that was only cut off voted again after an empty one had stood in for it](bug-raft-replaced-meta-returns-and-votes.md)
- [`status` called it safe to stop a meta though the others could not reach each other](bug-raft-safe-to-stop-beside-a-broken-link.md)
- [Two dead metas of a crew of five were never replaced, though two spares had their seats](bug-raft-two-heirs-wait-for-each-other.md)
- [Before Linux 6.6, a mere reader with `O_RDWR` spoilt a frame for good](bug-reader-makes-a-frame-unfinished.md)
- [After a cluster was restored from a cold backup, `--cache-dir` gave one file another's bytes](bug-reads-disk-cache-gives-other-files-bytes.md)
- [A listing of a snapshot that is being deleted ends early, and reports success](bug-reads-listing-of-deleted-snapshot-ends-early.md)
- [One listing shows half of a rollback](bug-reads-listing-shows-half-a-rollback.md)
- [An open descriptor ended at the file's old length, long after another mount's close](bug-reads-open-file-read-cut-short.md)
- [A mount read bytes that it had itself truncated away, after another mount had moved the file](bug-reads-own-truncation-unseen-after-a-move.md)
- [After a mount had been paused, an open descriptor read bytes that were overwritten long before](bug-reads-paused-mount-stretches-the-second.md)
- [A paused reader delayed another mount's snapshot by half a second](bug-reads-paused-reader-delays-snapshot.md)
- [A meta node on a paused virtual machine let healthy mounts read replaced files](bug-reads-paused-vm-meta.md)
- [A mount on a paused virtual machine lost confirmed saves, and overwrote the wrong file](bug-reads-paused-vm-mount.md)
- [A rollback waits for slow readers one after another, and holds up snapshots for as long](bug-reads-rollback-waits-for-each-reader-in-turn.md)
- [On a mount that is limited to a subtree, a snapshot loses a file for good](bug-reads-snapshot-loses-names-on-limited-mount.md)
- [A healthy mount on a slow link is fenced, and loses its accepted writes, when another wants one of its files](bug-recall-fences-a-mount-on-a-slow-link.md)
- [Shared appends beside a shared mapping stalled a mount's snapshots](bug-record-appends-and-mappings-stall-snapshots.md)
- [A recovery after a restore left a later shard's data on the stores for good](bug-recovery-after-a-restore-leaks-a-shard.md)
- [A forced recovery cancelled a rollback that it could have finished](bug-recovery-cancels-a-rollback.md)
- [A recovery deleted what was left of users' snapshots, even held ones](bug-recovery-deletes-what-is-left-of-snapshots.md)
- [A crew that misses the end of a recovery has the next one repeat a rollback again](bug-recovery-end-unheard-repeats-a-rollback.md)
- [A forced recovery forgets a revocation until a store has joined](bug-recovery-forgets-a-revocation-until-a-store-joins.md)
- [After a recovery, an owner could roll back others' work that had been moved in](bug-recovery-forgets-that-a-tree-was-moved-in.md)
- [A recovery holds every directory in memory](bug-recovery-holds-every-directory.md)
- [A recovery was accepted before a store had found that a stripe must be decoded](bug-recovery-is-accepted-before-a-stripe-is-judged.md)
- [A recovery rolled a shot back to a snapshot of which a part was lost, and reported the rollback as repeated](bug-recovery-repeats-a-rollback-to-remains.md)
- [A recovery rolled back a shot again, and took later work out of it, though the shot's own crews had lost nothing](bug-recovery-repeats-a-whole-rollback.md)
- [A recovery that repeated a rollback took later saves out of the live tree](bug-recovery-takes-later-saves-out-of-the-tree.md)
- [After a recovery that began again, `status` named snapshots that did not have the later saves](bug-recovery-that-begins-again-names-the-wrong-snapshot.md)
- [A recovery waited for ever for a clone that was under way](bug-recovery-waits-for-a-clone-for-ever.md)
- [A refused program unmounted what a container had mounted inside its own mount](bug-refused-outsider-unmounts-a-containers-mounts.md)
- [Half a take is safe after a snapshot that a guess refuses](bug-refused-snapshot-hides-half-a-take.md)
- [A snapshot that had been taken could be answered with EBUSY](bug-refused-wait-denies-a-snapshot.md)
- [A cache that the mount had cut counted as finished](bug-refused-write-leaves-a-finished-cache.md)
- [The remains of a snapshot show directories that it never had](bug-remains-show-older-directories.md)
- [Remounts in a row kept a new owner from the kernel](bug-remounts-put-off-a-new-owner.md)
- [Half a second take is safe if the old frames were renamed](bug-renamed-frames-hide-half-a-take.md)
- [A cluster stopped when its credentials expired, though their files had been renewed](bug-renewed-credential-is-not-read.md)
- [A repeated rollback named an undo that undid nothing](bug-repeated-rollback-loses-its-undo.md)
- [`realmfs who` and a take can call a file missing while a rename replaces it](bug-replaced-frame-is-listed-as-missing.md)
- [Replicas that differ without a majority go on serving](bug-replicas-without-a-majority-go-on-serving.md)
- [A report of deep open files costs a shard far more than it is charged](bug-report-of-deep-files-is-undercharged.md)
- [A patch could go back and forth between its base and the stores for ever](bug-reservation-ends-during-a-question-about-a-base.md)
- [A large write could go back and forth between its lease and the stores while a slow rival writes](bug-reservation-ends-during-a-wait-for-a-lease.md)
- [A write could go back and forth between its quota and the stores for ever](bug-reservation-ends-during-questions-about-a-quota.md)
- [On a cluster with plenty of room, a write that had to reserve some stalled, or got ENOSPC](bug-reserving-stalls-with-room-free.md)
- [`clients reset` succeeds, but a client that is silent just then stays stuck](bug-reset-of-a-silent-client-is-dropped.md)
- [With TLS, a store that restarted while the timeline was down served no reads](bug-restarted-store-needs-the-timeline.md)
- [`restic forget` kept every backup of `restic-snapshot`](bug-restic-never-forgets-a-backup.md)
- [A backup by restic brought half a frame back as finished](bug-restic-restores-half-a-frame-as-finished.md)
- [A diff left out changes that its user could read](bug-restricted-diff-says-no-changes-in-a-readable-directory.md)
- [A credential that was renewed after its expiry did not get its holds](bug-restricted-late-renewal-strands-holds.md)
- [In a user namespace, `sync` gave files to another group](bug-restricted-pinned-sync-gives-files-to-another-group.md)
- [A purge that was refused had already deleted the snapshots](bug-restricted-refused-purge-deletes-the-snapshots.md)
- [A rollback's preview said "No changes.", and the rollback removed a colleague's work](bug-restricted-rollback-previews-no-changes-and-removes-work.md)
- [A whole take is mixed if a crashed task is retried in a new frame directory](bug-retried-frame-directory-mixes-a-whole-take.md)
- [Mounts that returned at once used up a meta's connections](bug-returning-mounts-use-up-connections.md)
- [A rollback removed frames that its preview had not shown](bug-rollback-exceeds-its-preview.md)
- [A rollback of one name could freeze a whole tree above it, and void its writers' leases](bug-rollback-of-a-name-freezes-a-tree.md)
- [A rollback that had succeeded was repeated, and gave EEXIST or the wrong undo snapshot](bug-rollback-repeated-after-success.md)
- [A directory that a rollback took away listed as empty](bug-rolled-away-directory-lists-as-empty.md)
- [A schedule took `**` for `*`](bug-schedule-takes-two-stars-for-one.md)
- [A script of TestMounts failed though it had succeeded](bug-script-fails-on-a-late-pipe.md)
- [A test script sometimes exited with 141](bug-scripts-die-of-sigpipe.md)
- [A healthy second cluster silenced three alerts](bug-second-cluster-silences-alerts.md)
- [Failing over twice brought back half a transfer](bug-second-failover-restores-half-a-transfer.md)
- [A write by a member of a supplementary group clears setgid](bug-second-group-clears-setgid.md)
- [A reader's mapping can miss this mount's stores](bug-second-inode-of-a-reader.md)
- [On a mount that waited for its servers, the second program to look up a name could not be killed](bug-second-lookup-cannot-be-killed.md)
- [After a second loss, a directory that had been moved out of a rollback was served half done](bug-second-loss-misses-what-was-moved-out.md)
- [After a second loss, a recovery repeated a whole rollback, or renamed a whole directory](bug-second-loss-takes-a-whole-rollback-for-torn.md)
- [80 snapshots by an ordinary user put fsck, list-all and the console out of action](bug-security-deep-snapshots-stop-fsck.md)
- [A limited credential learns names from outside its subtrees](bug-security-names-leak-from-outside-a-subtree.md)
- [One truncation by a render node stopped a shard on all its replicas, and a restart did not help](bug-security-one-truncation-stops-a-shard.md)
- [A read-only client fills a shard leader's memory with pins](bug-security-pins-fill-a-leader.md)
- [A read-only client of one subtree shuts every mount out of any directory, the top one included](bug-security-reader-locks-everybody-out.md)
- [A read-only client kept a whole shard from ever freeing removed files](bug-security-reader-stops-all-reaping.md)
- [A call that goes by way of another meta node is not charged for its memory](bug-security-relay-escapes-the-budget.md)
- [An ordinary user destroyed files in a directory that she could not even enter, by rolling back her own](bug-security-rollback-destroys-protected-files.md)
- [Root held a snapshot and was told "Held", but an artist could still release and delete it](bug-security-second-hold-protects-nothing.md)
- [65 KiB of commits take 870 MiB on every meta node, and a render node may send twenty times as much](bug-security-sessions-fill-every-meta.md)
- [1 MiB of small writes takes 3.5 GiB of a store's memory](bug-security-small-writes-fill-a-store.md)
- [Spilled pins kept other credentials' removed files, and an ended session kept its pins](bug-security-spilled-pins-keep-others-files.md)
- [In a sticky directory, a user on another mount replaced somebody's saved file](bug-security-sticky-directory-across-mounts.md)
- [A user without any credential kills every meta node and store by opening connections](bug-security-stranger-stops-the-servers.md)
- [Replies that a client does not read stay in a server's memory, outside its budget](bug-security-unread-replies-escape-the-budget.md)
- [`realmfs up` takes a directory that another user may write to through an ACL](bug-security-up-trusts-a-directory-with-an-acl.md)
- [One user's writes to her own files end the session of the whole mount](bug-security-user-gets-the-mount-refused.md)
- [A server passed on a stranger's refusal as its own, and the mount dropped its accepted writes](bug-server-passes-on-a-strangers-refusal.md)
- [Servers stopped when they ran out of descriptors](bug-servers-stop-when-out-of-descriptors.md)
- [The writers of one file waited twice as long for ENOSPC](bug-shared-file-stretches-the-wait-for-room.md)
- [A pause of 10 s loses mapped writes](bug-short-pause-loses-mapped-writes.md)
- [A shot is safe beside half a pass that no take declares](bug-shot-is-safe-beside-an-undeclared-pass.md)
- [A read waited twice for a paused proxy](bug-silent-proxy-is-waited-for-twice.md)
- [Ten seeds of the simulation failed with "a flush counted as the report of a loss"](bug-sim-flush-counted-as-report.md)
- [A time of day that was about to come meant yesterday's](bug-since-a-few-minutes-ahead-means-yesterday.md)
- [`--since 02:30` takes the wrong time when summer time ends](bug-since-in-the-repeated-hour.md)
- [Whoever takes over a site cache can give its mounts false bytes](bug-site-cache-gives-false-bytes.md)
- [Slow callers that come all at once turn each other out, and none gets in](bug-slow-crowd-never-gets-in.md)
- [A write can uncover false zeros in a last page that takes over a second to drop](bug-slow-drop-uncovers-false-zeros.md)
- [The fault test's final reading ran out of its two minutes](bug-slow-final-reading.md)
- [Removing a small tree from a busy mount can take more than 5 s](bug-slow-removal-of-a-tree.md)
- [After `shards add`, a supervisor with a subtree can no longer diff or roll back from older snapshots](bug-snap-diff-stale-after-shard-added.md)
- [Twenty snapshots by any user make `realmfs snapshot list-all` fail for everybody](bug-snap-list-all-fails-on-long-paths.md)
- [Any user can stop every listing of `.snap`, diff, clone and rollback in the cluster, in half a minute](bug-snap-many-snapshots-block-every-rollback.md)
- [A rollback that was resumed while it switched names ended half done, said ENOENT, and deleted its undo snapshot](bug-snap-resumed-rollback-refused-half-way.md)
- [One rollback with hard links holds up every snapshot in the cluster, for 19 s with 10,000 links and about two minutes with 32,000](bug-snap-rollback-holds-up-all-snapshots.md)
- [A render node can stop a schedule from ever taking a snapshot, by taking its names first](bug-snap-schedule-name-taken.md)
- [Closing many files at once stopped the shard for 10 to 15 s, and held up snapshots of other directories](bug-snap-stall-closing-many-files.md)
- [One truncation of a file with 60 links stopped its shard for 19 s](bug-snap-stall-many-links.md)
- [The start of a rollback stopped the whole shard for 20 s if many deep files were open for writing](bug-snap-stall-rollback-start.md)
- [Deleting a snapshot of a deep tree that had been removed stopped the shard for 14 to 18 s](bug-snap-stall-trim-deep-tree.md)
- [A snapshot between two quick truncations kept data that it did not show](bug-snapshot-between-truncations-keeps-data.md)
- [A snapshot could have a later change without an earlier one](bug-snapshot-is-not-one-point-in-time.md)
- [Once root had started many clusters, other users could start none](bug-stale-claims-keep-users-from-ports.md)
- [An append that has stalled is copied over a store into another mount's bytes](bug-stalled-append-covers-a-store.md)
- [A mapping can show an append that has stalled in place of another mount's bytes, for an instant](bug-stalled-append-shows-at-a-former-end.md)
- [A stalled writev keeps its thread's finished writes out of a snapshot](bug-stalled-writev-takes-earlier-writes-along.md)
- [The copy of a mixed take is safe once its frames have been patched](bug-stamped-copy-of-a-mixed-take-is-safe.md)
- [A cached append that gets no processor can be copied over a store](bug-starved-append-covers-a-store.md)
- [`status` said healthy beside a disk that failed all reads, a segment that was cut short, or a wrong clock](bug-status-misses-unreadable-disks-and-wrong-clocks.md)
- [A take accepted a frame with an outsider's bytes](bug-step-across-shards-hides-a-writer.md)
- [The steps of a path repeated their round trips, most of all in a container after a fence](bug-steps-repeat-their-round-trips.md)
- [A file that a stopping mount cuts off counts as finished](bug-stopping-mount-finishes-a-cut-file.md)
- [A mount that ends just after a close leaves the file "still being written"](bug-stopping-mount-overtakes-its-last-release.md)
- [A disk and its copy take an id from each other while the metas can call neither](bug-store-and-its-copy-trade-an-id.md)
- [A store that had moved to a dead store's address said for that one that it lacked a version](bug-store-answers-for-a-dead-one.md)
- [A store into another mount's append was dropped without an error](bug-store-beyond-the-kernels-size-is-cut.md)
- [A disk that gave wrong bytes for a moment spoilt a sound copy for good](bug-store-compaction-copies-a-wrong-read.md)
- [A copy of a store ousted the original while another store was down](bug-store-copy-ousts-the-original.md)
- [A store that has repaired a missing segment exits soon afterwards, if clients are writing](bug-store-crash-after-a-missing-segment.md)
- [A store that died while it was full kept a cluster of three full, whatever was deleted](bug-store-died-full-keeps-the-cluster-full.md)
- [A drain of the stores with the last pieces of coded data was accepted](bug-store-drain-of-last-pieces-is-accepted.md)
- [A drain was accepted, and never ended, if the room was in the wrong failure domains](bug-store-drain-without-room-in-its-domain.md)
- [A store that returned with an intact copy of a given-up file deleted it, because it once had a read error](bug-store-false-damage-drops-the-last-copy.md)
- [fsck says "No problems" with two disks, because it counts one of them twice](bug-store-fsck-counts-one-disk-twice.md)
- [A read of a given-up file waits for ever while a dead store is still in its group](bug-store-given-up-read-hangs.md)
- [After coded data was given up, replacing one more disk left the cluster unhealthy](bug-store-given-up-stripes-stall-later-repairs.md)
- [After a give-up the cluster was healthy while sound files had one copy](bug-store-healthy-with-one-copy-left.md)
- [After dead stores were removed, coded data was healthy but no longer survived two domains](bug-store-healthy-with-pieces-in-one-domain.md)
- [A store whose index fell back to an older state lost the versions that had been compacted since](bug-store-index-older-than-a-compaction.md)
- [Rebuilding a store's index deleted intact files that had been appended to or patched](bug-store-index-rebuild-discards-sound-bytes.md)
- [A running store had the last copy, but reads hung, fsck called the copy needless, and `stores remove` let it go](bug-store-last-copy-on-a-replaced-store.md)
- [While a file is lost, stores that have crashed do not free the space of deleted files](bug-store-lost-file-holds-space-after-a-crash.md)
- [A store whose two stamp files were damaged deleted all its data as it started](bug-store-lost-stamp-wipes-the-disk.md)
- [After a coded cluster was shrunk, its stores were never safe to stop](bug-store-never-safe-to-stop-after-shrinking.md)
- [While one crew of metas is away, a new disk gets no copies of the files on the other crews' shards](bug-store-one-shard-away-stops-repair.md)
- [A read over a slow link stops making progress, while the link runs at full speed](bug-store-read-collapses-on-a-slow-link.md)
- [A shard on old disks could make a wary store delete a last copy](bug-store-reassured-by-old-disks.md)
- [A store that rebuilt its index while its disk gave wrong bytes deleted what it had not recognised](bug-store-rebuild-deletes-what-it-misread.md)
- [After two rebuilds of its index, a store could give one version's bytes for another](bug-store-rebuild-repeats-a-blob-id.md)
- [Repair over a slow link goes on sending at full speed, and keeps nothing](bug-store-repair-collapses-on-a-full-link.md)
- [`stores remove` let a store go that was down and had the last copy](bug-store-replaced-store-removed-while-down.md)
- [Two machines that had been off deleted their sound copies on return, and left all three on the third](bug-store-returning-machines-delete-their-copies.md)
- [After one replica was lost, a confirmed file was unreadable for good if its other holder was slow](bug-store-slow-last-copy-is-never-read.md)
- [One version that a peer never delivered held up all of a store's repair](bug-store-slow-peer-holds-up-repair.md)
- [After one machine was added to a full cluster, new files had all three copies on it, under "Healthy"](bug-store-three-copies-on-one-machine.md)
- [An old disk and its replacement restart each other for ever, while status says Healthy](bug-store-two-stores-with-one-id.md)
- [Adding stores that nobody can call moves data onto them, and makes old files unreadable](bug-store-unreachable-stores-are-given-the-data.md)
- [A copy that the disk could not read was never repaired, and `status` said Healthy](bug-store-unreadable-copy-counts-as-sound.md)
- [A store that could not read a segment as it started deleted that segment, and the patches of what it held](bug-store-unreadable-segment-is-deleted.md)
- [A store whose disk gives wrong bytes just as it starts after a crash deletes its latest writes](bug-store-wrong-read-after-a-crash-discards-records.md)
- [All writes stop while the metas cannot call the stores, though clients can](bug-stores-all-fall-silent.md)
- [Another program at a dead meta's address made mounts drop their accepted writes, or hang](bug-stranger-at-a-dead-servers-address.md)
- [After a reset on a busy host, a new program was refused as the holder of a lost lock](bug-stranger-is-taken-for-a-lock-holder.md)
- [One store with another cluster's disk could keep a working cluster from serving new mounts](bug-stray-store-stops-new-mounts.md)
- [A user's parallel commands get a false "permission denied"](bug-stress-parallel-commands-lose-their-groups.md)
- [A stripe was lost if more pieces than it has parity had one bad block each](bug-stripe-lost-to-scattered-bad-blocks.md)
- [A hostile machine can keep the stuck mounts of its credential from being listed or reset](bug-stuck-client-is-not-listed.md)
- [A comp of half a take is safe if it reads a snapshot of `render` itself](bug-studio-comp-from-a-snapshot-of-render-is-unchecked.md)
- [A comp that has read a half-rendered layer from another take's snapshot is safe](bug-studio-comp-of-a-mixed-layer-is-safe.md)
- [A comp of a take that was rolled back or cancelled is safe beside another render](bug-studio-comp-of-a-withdrawn-take-is-safe.md)
- [A comp pins an empty frame if a duplicate task starts it while the comp begins](bug-studio-comp-pins-a-frame-that-is-being-rewritten.md)
- [A comp stays safe after a frame that it has read is replaced within its take](bug-studio-comp-stays-safe-after-its-source-is-mended.md)
- [`take wait` sends dailies to a frame that has since been requeued or copied in](bug-studio-dailies-get-the-frame-that-was-replaced.md)
- [A task of a fix reads an old frame that the same fix is to replace](bug-studio-fix-builds-on-frames-that-it-replaces.md)
- [A fix is told that the frames which it keeps do not exist, and is safe without them](bug-studio-fix-cannot-read-the-frames-that-it-keeps.md)
- [A comp that is fixed after a fix of its render stays outdated](bug-studio-fixed-comp-stays-outdated.md)
- [A snapshot of the sequence stops a running take whose input has a snapshot of that name](bug-studio-parents-snapshot-stops-a-running-take.md)
- [A render of half a simulation is safe if that is a take of a directory in the shot](bug-studio-render-of-half-a-nested-simulation-is-safe.md)
- [The retry of a killed step works on its frames a second time, and the take is safe](bug-studio-retried-step-grades-frames-twice.md)
- [The tour in docs/supervisors.md failed at 23:00](bug-studio-supervisors-tour-fails-at-2300.md)
- [A take pins an asset that is still being copied, and is safe](bug-studio-take-pins-half-a-published-asset.md)
- [Two layers beside their scene outdate each other, so the shot is never safe again](bug-studio-two-layers-outdate-each-other-for-ever.md)
- [Long after the cluster has room again, another program's write, read or cat gets ENOSPC](bug-suites-enospc-long-after.md)
- [Overwriters fill the stores with garbage that cannot be freed, hang for 90 s, and lose their accepted writes](bug-suites-garbage-blocks-accepted-writes.md)
- [Every mount gets ENOSPC while a third of the space is garbage, on disks larger than the manual asks for](bug-suites-garbage-gives-enospc.md)
- [A supervisor could push a deletion out of the audit](bug-supervisor-floods-the-audit.md)
- [A supervisor's credential can release anybody's hold in its subtrees, and delete the snapshot](bug-supervisor-releases-any-hold.md)
- [A sync of the live tree leaves its copy mixed after half a take is rolled back](bug-sync-after-a-rollback-leaves-its-copy-mixed.md)
- [`sync --delete` removed other shows for good](bug-sync-delete-removes-other-shows.md)
- [Root's `sync` made a user's file setuid root](bug-sync-gives-a-planted-file-setuid.md)
- [`sync` could link a new file to the copy of a removed one](bug-sync-links-a-reused-inode-number.md)
- [A sync removed or replaced a file that was saved just after it had compared it](bug-sync-removes-a-save-after-its-comparison.md)
- [A sync removed any name that began with `.realmfs-sync-`](bug-sync-removes-names-like-its-own.md)
- [The manual's line of fstab let workers start first, and two spellings were refused](bug-systemd-files-are-misread.md)
- [A take is safe though its tasks could not run a program](bug-take-is-safe-without-a-refused-program.md)
- [A take is safe though its tasks could not read a texture](bug-take-is-safe-without-an-unreadable-texture.md)
- [Random histories of takes are judged wrongly, both ways](bug-takes-random-histories.md)
- [A comp that misses a layer is safe if the kernel already knows those names to be absent](bug-takes3-cached-absence-hides-a-missed-layer.md)
- [A comp of a take that is not safe begins, and is called safe](bug-takes3-comp-of-an-unsafe-take-begins.md)
- [A comp that finds its layers by listing the directory is safe without an undelivered one](bug-takes3-comp-that-lists-its-layers-misses-one.md)
- [A frame that a fix has built on a kept frame is not outdated with it](bug-takes3-fixed-frame-is-not-outdated-with-its-source.md)
- [A finished shot is outdated once it is moved to another sequence](bug-takes3-moved-shot-is-outdated.md)
- [What a task reads under a nested pin is not recorded](bug-takes3-nested-pin-hides-what-a-task-reads.md)
- [Good shots of the last release turn unsafe in the upgrade](bug-takes3-old-good-takes-turn-unsafe-in-the-upgrade.md)
- [A later step that patches a frame makes it forget what it was made from](bug-takes3-patching-step-forgets-what-a-frame-read.md)
- [After a remount, a comp that has missed an undelivered layer is safe](bug-takes3-remount-lets-a-comp-miss-a-layer.md)
- [A render that misses frames of a running take below its input is safe](bug-takes3-render-misses-a-running-take-below-its-input.md)
- [A retried step worked twice if it opened its output before it read](bug-takes3-retried-step-that-moves-its-frame-aside-works-twice.md)
- [A user who may write only above a shot takes its files over, or stops its verdicts](bug-takes3-stranger-above-a-shot-takes-its-files-over.md)
- [A good layer is given up as outdated if its task has no record](bug-takes3-unrecorded-task-outdates-a-good-layer.md)
- [A good take has no verdict for a user who may not list a directory that its tasks read from](bug-takes3-verdict-fails-for-who-cannot-list-an-input.md)
- [A finished take cannot be judged once a directory that it read from is a symbolic link](bug-takes3-verdict-fails-once-an-input-is-a-link.md)
- [Two pinned tasks on one mount both get a directory's exclusive lock](bug-task-directory-lock-excludes-nobody.md)
- [`realmfs pin` exits with 0 though a rollback has discarded its redirected output](bug-task-exits-0-after-rollback-drops-its-output.md)
- [A pinned task that is ended during an outage leaves the whole node stuck](bug-task-killed-in-an-outage-leaves-mount-stuck.md)
- [A directory named through a link shows an outer snapshot's old files](bug-task-link-in-snapshot-hides-inner-directory.md)
- [Below `--live`, paths stay in a replaced directory, and frames are saved there](bug-task-live-path-stays-in-replaced-directory.md)
- [A failed task's moved directory gives everybody EIO, and no reset helps](bug-task-moved-directory-gives-everybody-eio.md)
- [A task passes off an older take's frame as its own](bug-task-passes-off-an-older-takes-frame.md)
- [With a hung cache disk, `remount` stops the mount and gets it fenced](bug-task-remount-hangs-on-a-hung-cache-disk.md)
- [Open directory listings make a `remount` hold all calls for seconds](bug-task-remount-stalls-on-open-listings.md)
- [`warm` exited with 0 and left out files whose directory was renamed](bug-task-warm-succeeds-and-skips-renamed-files.md)
- [A task wrote into a moved live directory, and exited with 0](bug-task-writes-from-below-a-moved-directory.md)
- [A user's 65th rollback, clone or diff on a mount failed](bug-the-65th-command-fails.md)
- [CI refused a sound tree, because the fault test saw fewer than three rollbacks](bug-too-few-rollbacks.md)
- [Whoever deletes a snapshot can make `realmfs audit` show another name in place of their credential](bug-tools-audit-hides-who-deleted.md)
- [The console goes on showing "Healthy" when its server and the whole cluster have fallen silent](bug-tools-console-stays-healthy.md)
- [A DPX or TIFF frame that is cut in half is "Safe to review"](bug-tools-cut-dpx-is-safe-to-review.md)
- [`snapshot delete` asked about one snapshot and deleted another of the same name](bug-tools-delete-destroys-a-newer-snapshot.md)
- [A half-written file on a fenced node counted as finished](bug-tools-fenced-half-frame-counts-as-finished.md)
- [A shot with half a pass is "Safe to review" if that pass has mixed padding, a trailing version, or is behind a link](bug-tools-half-a-pass-is-safe-to-review.md)
- [`rollback` and `frames` silently used the newest ancestor's snapshot of a name, which anybody could plant](bug-tools-name-picks-another-snapshot.md)
- [During an outage, `realmfs quota` ignores SIGTERM and the first Ctrl-C, and waits without a word](bug-tools-quota-ignores-sigterm.md)
- [Through a read-only mount, a user could roll a shot back, clone, release holds and add schedules](bug-tools-read-only-mount-rolls-back.md)
- [A schedule's pattern is accepted without a warning, and then snapshots other directories than the shell would](bug-tools-schedule-pattern-skips-shots.md)
- [After a directory was swapped in by renaming, `rollback`, `diff` and `frames` answered for the wrong directory](bug-tools-swapped-directory-wrong-source.md)
- [The undo that a rollback prints is refused, if the rollback brought back a removed file or directory](bug-tools-undo-of-a-restore-is-refused.md)
- [A recovery served half of a directory that had been rolled back by its name](bug-torn-rollback-by-name-is-missed.md)
- [A truncation passed a mapped write, if the mount had raised the kernel's size during the one before](bug-truncation-passes-a-store-after-a-rise.md)
- [A mount without a trusted clock took two system calls for one](bug-two-calls-are-taken-for-one.md)
- [Ordinary spellings on the command line gave other results](bug-typed-input-is-misread.md)
- [An unlock hung for ever if a fence came while it saved mapped pages](bug-unlock-hangs-after-a-fence.md)
- [A counter in a mapping lost half of its increments under a lock](bug-unlock-leaves-mapped-writes.md)
- [A full quota on files refused `O_TMPFILE`](bug-unnamed-file-is-refused-by-a-quota.md)
- [A mount that cannot reach itself lets a snapshot hold half a write](bug-unreachable-mount-cuts-a-write.md)
- [An `RWF_APPEND` that the mount cannot trace lands beyond the end, after another mount's truncation](bug-unseen-append-after-a-truncation.md)
- [With read leases, a container's mount could miss a new name at its top](bug-unseen-caller-misses-a-new-name-at-the-top.md)
- [On a container's mount that waits for its servers, the second program to look up a name cannot be killed](bug-unseen-early-lookup-cannot-be-killed.md)
- [In a container, a program must hear of a lost store on each of its descriptors](bug-unseen-mapper-must-hear-on-each-descriptor.md)
- [In a container, a root without `CAP_FOWNER` can change a file that it has just lost](bug-unseen-root-passes-for-the-former-owner.md)
- [An untraced append overwrote another mount's](bug-untraced-append-overwrote-appends.md)
- [`realmfs up` failed when a removed meta exited](bug-up-fails-when-a-removed-meta-exits.md)
- [An `up` that was killed could leave a node that `down` did not stop](bug-up-leaves-a-node-without-a-pid-file.md)
- [After root's plain `up`, any local user was an administrator](bug-up-lets-every-local-user-in.md)
- [`up` waited for two minutes if only the first of two crews had lost its directories](bug-up-waits-for-an-empty-first-crew.md)
- [`realmfs up` waited for another cluster's hung file system](bug-up-waits-for-another-clusters-disk.md)
- [Saves and deletions hung once only one of three failure domains had room](bug-upgrade-full-domains-hang-writes-and-deletes.md)
- [A code that narrowed beside a backup filled the cluster](bug-upgrade-narrowing-fills-the-cluster.md)
- [A full cluster with a dead store could not accept its recovery](bug-upkeep-full-cluster-cannot-accept-or-remove.md)
- [A dead store that had been replaced could not be removed](bug-upkeep-replaced-store-cannot-be-removed.md)
- [After a restore with other stores, mounts waited and nothing said why](bug-upkeep-restore-hangs-after-stores-were-replaced.md)
- [The console cannot judge frames that each have a directory](bug-user-console-cannot-judge-frame-directories.md)
- [Half a second take is safe if it overwrites frames in place](bug-user-frames-overwritten-in-place-mix-nothing.md)
- [A limited mount calls a shot safe whose past it cannot see](bug-user-limited-mount-gives-a-kinder-verdict.md)
- [A limited mount misses a frame range that is set above its subtree](bug-user-limited-mount-misses-an-inherited-range.md)
- [A moved shot's emptied pass is missed from its new parent](bug-user-moved-shot-hides-an-emptied-pass.md)
- [In a pinned task, `sync` refused trees that are apart](bug-user-pinned-task-cannot-sync.md)
- [On a render node, `--when-complete` leaves an unsafe snapshot under its name](bug-user-render-node-leaves-an-unsafe-snapshot.md)
- [Any user could keep a restarted mount from ending its predecessor's session](bug-user-takes-the-directory-of-session-files.md)
- [A sequence stays mixed after a whole take](bug-user-whole-second-take-stays-mixed.md)
- [In a user's pinned task, `sed -i` and `cp -p` give a file her primary group](bug-users-task-drops-a-files-group.md)
- [A mount on a very slow link is fenced after 30 minutes](bug-very-slow-link-is-fenced.md)
- [A long write that waited for room again and again got its mount fenced, or was cut short needlessly](bug-waiting-for-room-costs-a-fence.md)
- [After a refusal of a term, a walk could use an older answer](bug-walk-uses-an-answer-that-a-refusal-overtook.md)
- [A whole second take is mixed if the first began with smaller frames](bug-whole-take-after-a-fade-in-is-mixed.md)
- [On Linux 6.18 a write-back turned the first bytes of a cached write into zeros](bug-write-back-clears-a-cached-write.md)
- [A mapping's write-back put zeros over another mount's append](bug-write-back-zeroes-an-append.md)
- [A write that was refused for passing the largest size lost the stores that it covered, in silence](bug-write-beyond-the-largest-size-loses-stores.md)
- [A write got ENOSPC while three stores had room](bug-write-is-refused-before-the-map-adds-a-group.md)
- [A write waits for a store on a slow link, although other groups could take it](bug-write-waits-for-a-trickling-store.md)
- [A write waited halfway for mapped writes, and a snapshot had part of it](bug-write-waits-for-mapped-writes-halfway.md)
<!-- End of the list. -->
