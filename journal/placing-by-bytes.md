# Placing by bytes

**The problem.** The planner counted groups, and knew nothing of their sizes. Repair gave a lost store's groups to the stores
with the fewest, whether or not they had room, and never chose again. So one failure could leave data at two copies for good.

We measured it with `TestNearlyFullStores`: twelve stores of 16 and 32 MiB, one writer, filled until writes fail.

| | Before | After |
|---|---|---|
| The furthest store from its share, at about a quarter full | 56% | within 5% |
| The same, when writes fail | 14% | not measured in the simulation; 4 to 5% on real processes, and 1.5 to 3% eight seconds later |
| `status` when writes fail | Healthy | "the cluster is full" |
| Losing one store after another | two copies for good | three copies, with the stores within 3% |

On real processes, eleven stores of 256 MiB were filled through a mount, and three were killed in turn. Each time all data had three
copies within 5 s of the store's being taken out. The stores ended 90.7% full, and the furthest was 1.8% from its share.

## The design

Each store reports the bytes that it holds of each group. The engine keeps those sums in its index, in the same batch as the
blobs, so they cost no scan. A group's size is the most that any of its stores reports.

A group weighs its bytes plus a small constant, which makes a store's empty groups count for 2% of its capacity. One rule then serves
two purposes. An almost empty cluster evens out the number of groups, which spreads the writes, and moves nothing because of
a few megabytes. A full one evens out bytes. A group moves only if a store is more than 3% from its share, and only if the move lowers
the sum of load²/capacity, so moves come to an end.

Repair places the largest groups first, and counts what each store has yet to copy as taken. It uses a store's margin only if no
store has room without that. Estimates can be wrong, because clients and other programs write meanwhile. So a store also says when its
copies have not fitted for 5 s, and the groups that it lacks then get another member.

## How many groups

A store cannot be brought nearer to its share than about one group. With ten groups that is 10%, so the target of 5% needs smaller ones.

- **Closing a group at 100 GB, and opening another,** bounds the size exactly. We did not build it. It needs a flag that every client obeys,
  and a client hears of it a second late, so it does nothing for small or quickly filled stores. At 7.5 TB it makes 75 groups to a store.
- **24 groups to a store,** and at least 16 for the smallest, needs no new state. We chose this. It has 2.4 times as many triples, so three stores
  that fail at once are 2.4 times as likely to share a group, and lose 2.4 times less when they do. A repair has 24 newcomers instead of ten.

With group sizes drawn within 25% of the mean, 54 stores at 90% end within 3.0% of their share, whether equal or of 4, 8 and 16 TB.
One plan for 600 stores takes 15 ms.

Clients had to change too. Each wrote to the same 16 groups for ever, so a few large writers made a few large groups. A client now moves on to
the next 16 once it has given each a thousandth of a store's capacity. On 7.5 TB stores that is every 115 GB, so it costs few connections.

## Wrong guesses

- We expected the planner to be at fault when stores were 10% off. The groups were too coarse: a client's turn at one group was 1 MiB whatever the size of the stores.
- Two more seeds ended 5% and 11% off. In the one that we examined, every store but one was full, some at only 56%. Compaction ignored less than 128 KiB of garbage in a segment, which is half of a small
  store's segment. So moving a group away freed nothing. A full store now compacts a segment of which 5% has died.
- We thought that `status` could simply ask which stores are full. Clients hear of new room up to 2.5 s later, so a store now counts as full for three seconds more.
