# A client can have the timeline log that an operator fenced it

**State** Fixed.

**Kind** Security.

**Seen** In a survey of [every call](../../docs/resource-limits.md#every-call). A client ended its own session with the reason "an operator fenced it", and the line was the same as a true one. Line breaks were already quoted.

**Cause** The line had the caller's reason, and not the caller.

**Fix** It names the credential, or the timeline.

**Test** `TestTheLogSaysWhoHasFencedASession` in `internal/meta/timeline`, which fails without the fix.

**Cost** None.

**Attack** Read: every fence goes through that one line, and without TLS the caller is named "anyone". The test fails without the name. Nothing was found.
