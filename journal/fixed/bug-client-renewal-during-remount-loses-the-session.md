# A credential that is renewed during a `remount` leaves the mount refusing everything

**State** Fixed.

**Found by** An independent tester of the clients (a model). Line numbers are those of ced2b657.

**Kind** hang, and false errors for all users of the mount.

**Promise** O33 (no error or fence, or the old program serves on) and T15.

**Needs** the documented rename over the credential file, between the rehearsal and the new program's start. That is some 20 ms on an idle mount, and the script aims at it by the log. By reading it is up to 20 s on a busy one.

**Seen** 2 of 2, and once more in a longer copy. An open frame and new saves give EACCES, and `remount` waits. In the longer copy it reported success after 20 to 35 s, and the mount still refused even `ls` after 95 s, when the run ended. The control renews just afterwards.

**Cause** the new program reads the file anew (client/client.go:183), so its `FirstSerial` is another, and the session's pass is void. Only the rehearsal calls `Successor.Check` (internal/mount/takeover.go:31). The real take-over commits without it, and "the session is another client's" does not end the session. See also client-renewal-breaks-remount-and-restart.

**Fix** The new program takes its credentials from the state, and meets the new file as any renewal. ced2b657 hands over none, so do not renew during that one remount.

**Test** `TestARenewedMountCanBeRemountedAndRestarted`. The reproducer says "right".

**Cost** None.
