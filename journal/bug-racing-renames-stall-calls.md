# Calls stall for 3 s beside racing renames

**State** Open.

**Known issue** Hang or false error, by a race: Beside racing renames and writes, a call can stall for 3 s. A listing whose directory is removed meanwhile then gives ESTALE.

**Found by** An independent tester of the mount (a model), as a lead. A developer (a model) then met it in a test.

**Seen** "Random calls that race" in `TestMounts` plays for 1.5 s. On overloaded cores it took over 3 s in 18 of 120 runs, and in 15 of 110 at ebf2288e.

**Cause** Not traced. By the tester's reading, a marker cannot pass a rename that has one file's lock and waits for the other's.

**Test** None yet.
