# One command for the check of the promises

## The problem

[The check before](campaigns.md#the-check-of-5028421-to-ca0e63a) was a hundred hand-picked commands, and its table was too kind. A run with a violation counted for no promise, so it
could break none. Broken time limits got no verdict. Named rounds were drawn from a deck, and were often not dealt. And 42 of the 99 promises that
held rested on scripts outside the repository, so nobody could repeat their check.

## The options

| Option | Judgement |
|---|---|
| Bring in the second, black-box recorder | 1,700 lines with a rig of their own, and a rule that excuses slow calls near two faults, which once hid 1,766 calls of over 20 s. No. |
| A model and a judge for each new promise | That is how the older workloads go, at 100 to 400 lines each. Too much for promises whose answers are known beforehand. |
| Scenarios: a fixed series of calls, each through a random mount and recorded with its right answers | Chosen. One takes 10 to 35 lines, and shares the faults and the rules for errors and delays. Its expectations are in the load, so an old record cannot be judged by new ones. |

`realmfs torture check` plays every round once with read leases and once without. Each violation names the promises that it breaks, and one breaks a promise.
Where a rule cannot tell which of its promises failed, all count as broken. The reset that a container's mount needs after a fence was silent; it now breaks Y3.

A scenario that holds a file open waits only a second for another mount. Otherwise a fence would leave its mount refusing changes for as long as the other is paused.

## The runs

All ran on one busy machine, by somebody who wrote none of the product's code. Each cluster had eight cores to itself and shared the disk.
