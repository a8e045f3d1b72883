# A recovery that forgets a stripe, together with one lost store, loses old files

**State** Fixed, from level 3.

**Found by** the author of erasure coding (a model), who listed it as a limit. A reviewer judged that it can be fixed.

**Seen** Data is coded, the metas go back to before that, and one store loses its disk. About one coded file in seven gives EIO, however old it is.

**Cause** Parity is of no use without its stripe's record, and only the shard had that. The other data pieces name their versions, and are turned back into copies.

**Fix** Each column of parity also holds a description of the stripe (`placement/description.go`). The stripe names it as it does a piece, so it is listed, repaired, moved and released by the same code.
A store whose description no stripe names sees to every version in it, and decodes those whose pieces are gone (`store/forgotten.go`). It asks every store for the pieces, since the map may have forgotten the set.
Older stripes get descriptions by one command each, and no data moves. `accept-recovery` now waits for the stores before it accepts, too, since they let go of parity afterwards. It refuses while a decoded version has no place.

| Way | Why, or why not |
|---|---|
| **A description beside each piece of parity** | Chosen. If no more stores are lost than the code survives, and one of them had data, a description is left. |
| The XOR of the entries' names in the parity's unused contexts | It takes no space, but 16 bytes hold no name with its length and checksum. It would cover one lost store, and old stripes would have to be coded again. |
| Decode with no record, by trying the layouts | That gives bytes, but nothing says whose they are. |
| Keep the copies for some hours after a seal | It only narrows the case, as the backup timer does already. |

**Test** In `internal/lab/sim/coding_recovery_test.go`: `TestParityMakesUpForALostStoreThoughARecoveryForgetsItsStripes`, with one and two lost stores, `TestStripesOfAnEarlierReleaseGetDescriptions` and
`TestARecoveryIsNotAcceptedWhileItsParityIsNeeded`. Each fails if the stores ignore descriptions. `TestARecoveryThatForgetsStripesWhileAStoreIsLost` allowed the loss, and is replaced by these and by
`TestFsckNamesWhatForgottenStripesHaveTooLittleParityFor`. The tests that count stored bytes now allow for the descriptions.

**Cost** Two or three more writes and index entries for each stripe. Files of about 4 kB take 1.37 bytes for each at 10+3, where they took 1.32. `accept-recovery` takes a minute longer if the stores are stuck.
Where the set is forgotten too, each piece that is needed is sought at one store after another.
