# A late answer could hide a new quota on an open file

**State** Fixed.

**Kind** Wrong answers.

**Seen** By reading [the fix for repeated commits](bug-quota-missed-after-a-repeated-commit.md), and then every time in a test. A client wrote beyond a new quota, though it had committed since.

**Cause** When a commit's answer leaves a file out, the client asks before it lets that file grow. Any answer about the file called that question off, even one that was older than the quota.

**Fix** An overtaken answer to a commit or for a lease calls off no question. Nor does the answer to a question, if another has told of the file or left it out meanwhile.

**Test** `TestALateAnswerCallsOffNoQuestionAboutANewQuota` in `client` has a late answer to a question, and one in another lane. Both fail without the fix.

**Cost** One more question after such a race.

**Attack** A second reader saw both cases of the test fail without the fix, and found no fault by reading. A write that has asked once goes on though a doubt is left, so it cannot ask for ever.
