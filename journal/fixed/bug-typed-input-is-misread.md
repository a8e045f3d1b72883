# Ordinary spellings on the command line gave other results

**State** Fixed.

**Kind** Wrong answer.

**Seen** `--metas "a, b"` reached only the first meta, which showed only once that was down. `--keep-daily 030` kept 24 days. A credential with a byte order mark "lacks the key of its certificate".

**Cause** pflag reads a leading zero as octal, and keeps the spaces in a list.

**Fix** One table, by the type of the flag, normalizes the text of every flag of every command (`cli/flag_values.go`). Numbers are decimal, and `0x10` is now refused. `1M` stays an error as a duration, since it may mean a month.
An address with a space in it is refused, for the library's users too.

**Test** `TestFlagsTakeOrdinarySpellings`, `TestNoFlagReadsOctal`, which visits every flag, and `TestACredentialIsReadAsWindowsSavesIt`.
