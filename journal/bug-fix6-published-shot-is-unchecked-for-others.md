# A shot that is moved out of a remade directory is unchecked for all who cannot see that one

**State** Open.

**Found by** An independent tester of [another fix](bug-fix-emptied-pass-is-forgotten.md) (a model). It was in no release.

**Cause** A directory that moves takes along each ancestor's forerunners, whether or not those had anything at its path. A checker that may not look there must count them as withheld.

**Not tried** Looking for that path in each snapshot during the move. The older bug called a shot safe that had lost a pass, so its fix stays.

**Test** The reproducer of this name is marked. Its first version removed only empty files, which a later fix excuses, and so said "right". It now removes files with contents.
