# `clients reset` succeeds, but a client that is silent just then stays stuck

**State** Open.

**Kind** Others.

**Seen** `TestAnOperatorFencesAndResetsAClient` failed once, under the race detector, with a load of over 300 on 24 cores: a minute after the reset, the client still refused changes. Nothing is lost, since a stuck client only refuses.
That run kept no log of the client. The cause below was found by reading, and the marked test shows that it has this effect. 128 more runs of the first test, at loads of 100 to 200, passed.

**Cause** The timeline's leader only notes a reset in its list of stuck clients, and answers at once. The client's next heartbeat fetches it. But the list is in memory, and drops a client that has been silent for 5 s (`forgetOldLocked`), with its reset.
By reading, a change of leader does the same. The client is listed again when it is next heard.

**Fix** None was built. Keeping the reset for longer is unsafe: it could clear a later loss, of which the operator has not heard. The command should wait until the client says that it has carried the reset out, and fail otherwise. That needs a new message from the client.

**Test** `TestAResetThatSucceedsReachesAClientThatIsSilentForAWhile` in `client/holdups_test.go`, which is marked.

**Cost** None.

**Known issue** `clients reset` can succeed without effect, if the client is silent for the next 5 s or the timeline's leader changes. If `clients list` still shows the client as stuck after 10 s, reset it again.
