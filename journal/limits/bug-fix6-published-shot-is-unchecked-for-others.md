# A shot that is moved out of a remade directory is unchecked for all who cannot see that one

**State** A limit.

**Found by** An independent tester of [another fix](../fixed/bug-fix-emptied-pass-is-forgotten.md) (a model). It was in no release.

**Cause** A directory that moves takes along each ancestor's forerunners, whether or not those had anything at its path. A checker that may not look there must count them as withheld.

**Not tried** Looking for that path in each snapshot during the move. The older bug called a shot safe that had lost a pass, so its fix stays.

**The limit** The verdict needs one fact: whether the removed directory had that path in a snapshot. Any verdict that depends on it tells the caller a name in a directory that she may not search, and she can ask about any name by making a directory and moving it, so a look during the move would tell her as much.
To pass without it would give fewer rights a kinder verdict, and miss a lost pass. So the shot is unchecked, and the report says only that a snapshot *may* have it. `--trust .` settles that, and so does a check by somebody who may look. A take needs no earlier snapshot.

**Test** forerunner-rights.sh in internal/lab/e2e/mounts, and `TestALimitedMountGivesNoKinderVerdict`.

**Second reader** A model agrees. The caller may not have that fact, and ext4 would not give it to her either. What she gets is a refusal that says why, and never a false verdict.
