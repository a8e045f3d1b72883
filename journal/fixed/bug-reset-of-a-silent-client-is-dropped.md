# `clients reset` succeeds, but a client that is silent just then stays stuck

**State** Fixed.

**Kind** Others.

**Seen** `TestAnOperatorFencesAndResetsAClient` failed once, under the race detector, with a load of over 300 on 24 cores: a minute after the reset, the client still refused changes. Nothing is lost, since a stuck client only refuses.
That run kept no log of the client. The cause below was found by reading, and the marked test shows that it has this effect. 128 more runs of the first test, at loads of 100 to 200, passed.

**Cause** The timeline's leader only notes a reset in its list of stuck clients, and answers at once. The client's next heartbeat fetches it. But the list is in memory, and drops a client that has been silent for 5 s (`forgetOldLocked`), with its reset.
By reading, a change of leader does the same. The client is listed again when it is next heard.

**Fix** The client confirms a reset with one more report, which has its new count of resets, and repeats that until it is answered. The leader tells the command to ask again until it has seen that count.
If it has dropped the client by then, or a new leader has yet to hear of it, the command fails and says that the reset is not confirmed. The request has the count that was listed, so its repeats clear no later loss.
A client that has only confirmed is not listed, and no reset is kept for it. Keeping a reset for longer would be unsafe: it could clear a later loss, of which the operator has not heard.

**Test** `TestAResetThatSucceedsReachesAClientThatIsSilentForAWhile` and `TestAResetHasTakenEffectWhenItReturnsAndItsRepeatClearsNoLaterLoss` in `client/holdups_test.go`. Both fail with the leader's old code.
`client/reset_faults_test.go` kills the leader at five moments of a reset, and fences the client again before it has confirmed.

**Cost** The command takes about a second more. It can fail though the client was reset, if the confirmation does not arrive. Wire 7 has two more fields.

**Attack** A second reader wrote the two tests in `client/reset_faults_test.go`. No reset succeeded falsely, and none cleared the next session's loss. When the leader died the command sometimes failed, as the cost says; a client that was still stuck could be reset again.
All four tests fail if the leader answers at once. They passed 60 runs, and 4 with the race detector. The five end-to-end tests that reset a client passed 5 runs each.
By reading: those five have one meta, do not pause the client, and wait for a hold-up that only a reset ends. So they fail by chance only if the client or the command stalls for 5 s. The operator of the fault tests ignores a failure and tries again,
though a client that has fallen silent can now hold it up for 5 s. The simulation and the console reset nobody. The fault tests were not run.
A hostile client can claim a reset or withhold the claim only for sessions whose pass it has, and the command gives up after 10 s.
