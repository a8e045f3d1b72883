# Slow callers that come all at once turn each other out, and none gets in

**State** Partly fixed.

**Kind** Hangs and crashes.

**Breaks** T5, Y1.

**Seen** By a second reader of [the bounds on strangers](bug-security-stranger-stops-the-servers.md), on real sockets. 1,000 honest callers, each 400 ms late with its answers, called a server with 4,096 descriptors. After 25 s and 43,000 tries, one had got in.

**Cause** The listener waited only behind handshakes that were computing. While all of them waited for their callers, it accepted at full speed. Each caller that dialled again turned out another before that could answer, so none ever computed.

**Fix** If no address has more than eight connections in a full lobby, the listener pauses after each that it turns out, so that replacing them all takes a second. Those 1,000 callers now take 3 s.
A pause for every crowd would let one stranger, at one address, hold up the listener. So a farm behind one address is not helped, and no other fix was tried for it.

**Test** `TestACrowdFromManyAddressesHasTimeToAnswer` in `internal/wire/transport` fails without the fix. `TestOneAddressCannotMakeAListenerPause` is in `internal/wire/lobby`.
So is `TestASlowCrowdBehindOneAddressGetsIn`, which is expected to fail. In simulated time, none of 64 such callers gets through a lobby of 32 in 10 s. From an address each, all do.

**Cost** A stranger with 512 addresses can hold a listener to about 4,096 new connections a second. Under 32,768 descriptors, both numbers shrink with the lobby.

**Known issue** If many mounts behind one address dial a server at once over a slow link, they can turn each other out so that none gets in. That takes more connections than 4,096, or than an eighth of the server's limit on open files. Raise that limit, or give each machine its own address.

**Attack** A second reader found that the test fails without the fix, and that a slow machine can only help it. By reading, and not tried: the cost is worse with few descriptors. At a limit of 4,096, a stranger with 64 addresses
holds a listener to 512 connections a second, so honest callers wait about 8 s in a full backlog of 4,096.
