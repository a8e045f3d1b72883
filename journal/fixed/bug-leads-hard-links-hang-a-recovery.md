# On a shard with many hard links, a forced recovery never ended

**State** Fixed.

**Seen** In the simulation, with 3,648 files of 256 links. Nobody was served, and `status` said that a reply of 9 MB was over the limit.

**Cause** A page of a survey ended after 4,096 records whatever their size, and an inode comes with all its parents.

**Fix** A page also ends once it has looked at 1 MiB of records. That is checked after each, so a page has at least one.

**Test** `TestEveryPageOfASurveyFitsInAMessage` in `internal/meta/shard/survey_test.go` fails without the fix. The reproducer passes.

**Cost** None known.

**Attack** A second reader read the change, and found nothing: a page has at least one record, and one record is bounded by the limit on links. The reproducer passed again.
