# One failed read at a drained meta made its heir start empty

**State** Fixed.

**Kind** Others.

**Seen** By reading `answerPiece`, and then in a test that failed one read of a legacy. No loss was shown.

**Cause** Any error in opening or reading a piece was a final refusal, even one that passes, such as a lack of descriptors. The heir then did without the whole legacy, and without the timeline's word that the rest of the crew has all.
So the [second copy that a drain is to keep](bug-raft-drain-drops-second-copy.md) was left unused.

**Fix** Only a file that is missing or too short is refused. After any other error the heir asks again, as it does for the list of files.

**Test** `TestARefusedReadIsNoLossOfALegacy` in `internal/meta/replica/refill_test.go` now asks for pieces too, and fails without the fix.

**Cost** With a lasting bad sector in the legacy, the crew has one member less for `--replace-after`, until the timeline lets the heir do without.

**Attack** A second reader found that the fix held up a drain for ever if a table of the drained meta had a bad sector. The seat moves only once the spare has copied ahead, and that had passed over a refused file.
So while the tenure lasts, any failed read is refused again. `TestAnUnreadableTableDoesNotHoldUpADrain` fails without that.
A third reader found nothing more, by reading. The last pass begins only when the tenure is over, so it never meets that refusal, and it compares every piece of a file that was passed over.
