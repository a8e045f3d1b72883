# Slow callers that come all at once turn each other out, and none gets in

**State** Fixed.

**Kind** Hangs and crashes.

**Breaks** T5, Y1.

**Seen** By a second reader of [the bounds on strangers](bug-security-stranger-stops-the-servers.md), on real sockets. 1,000 honest callers, each 400 ms late with its answers, called a server with 4,096 descriptors. After 25 s and 43,000 tries, one had got in.

**Cause** The listener waited only behind handshakes that were computing. While all of them waited for their callers, it accepted at full speed. Each caller that dialled again turned out another before that could answer, so none ever computed.

**Fix** If no address has more than eight connections in a full lobby, the listener pauses after each that it turns out, so that replacing them all takes a second. Those 1,000 callers now take 3 s.
A pause for every crowd would let one stranger, at one address, hold up the listener. So an address with more is treated otherwise. Once it has turned out four lobbies of its own connections,
the one in the middle gives way instead of the oldest. The older half then has the whole time of a handshake, and each that gets in makes room for another.

**Test** `TestACrowdFromManyAddressesHasTimeToAnswer` in `internal/wire/transport` fails without the fix. `TestOneAddressCannotMakeAListenerPause` is in `internal/wire/lobby`.
So are `TestALastingFloodLeavesTimeToNewcomersAtItsAddress` and `TestASlowCrowdBehindOneAddressGetsIn`. In simulated time, all of 64 such callers get through a lobby of 32 in 10 s, and none without the fix.
The crowd behind one address was not tried on real sockets.

**Cost** A stranger with 512 addresses can hold a listener to about 4,096 new connections a second. Under 32,768 descriptors, both numbers shrink with the lobby.
During a lasting flood, a newcomer at the flood's own address has half as long for its handshake as before.

**Attack** A second reader found that the test fails without the fix, and that a slow machine can only help it. By reading, and not tried: the cost is worse with few descriptors. At a limit of 4,096, a stranger with 64 addresses
holds a listener to 512 connections a second, so honest callers wait about 8 s in a full backlog of 4,096. That was before the rule for one address.
Another reader attacked that rule by reading, and found no new fault. It changes only which of the largest party's connections goes, so other addresses fare as before, and the lobby holds no more descriptors.
A flood's older half now stays until its time is up, which at an HTTP port can be minutes. Finding the middle walks up to 2,048 entries for each arrival; that was not timed.
The older tests of floods on sockets turn out too few to reach the rule, or judge only their first connection. The lobby's tests passed 50 runs with the race detector.
