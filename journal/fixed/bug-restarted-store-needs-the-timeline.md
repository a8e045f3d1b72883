# With TLS, a store that restarted while the timeline was down served no reads

**State** Fixed.

**Found by** the author of [the warrants](../authorisation.md) (a model), who listed it as a cost.

**How it showed.** Reads waited for the timeline, though their clients had permits. Without TLS they went on.

**Cause.** A store checks permits with the cluster's secret, which it got only by joining.

**Fix.** A store that has not joined after a second asks the metas for the secret, and any replica answers (`wire.Secret`, for servers only). That key admits reads until the store joins, and refuses none, since the replica may be old.
Revocations come from the store's note and the meta's roster, as before. Keeping the secret on the store's disk would have been simpler, but would put it on every data disk that is thrown away.

**Test.** `TestStoresThatRestartWhileTheTimelineIsDownServeThoseWithAPermit`.

**Cost.** One new call. With or without TLS, a store needs one meta to start. It attests to nothing until it has joined.
