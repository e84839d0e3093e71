# Selections in the replicated state

## Problem

The request table kept every request's decoded selection for 24 hours after its end, so that a worker
could reattach and relay. Its limit of 1 GiB counted encoded bytes, but 3.9 million irregular ranges
encode to 7.8 MB and decode to 30 MB. The log and the snapshot buffer held further copies.

The reproduction registers such requests four at a time, cancels them and kills their workers. Each of
three schedulers has a data limit of 2 GiB.

## Options

Only the last was built.

| Option | Why not, or cost |
|---|---|
| Count decoded bytes toward the limit | Ended requests still cost 1 GiB on each replica, and leave the listing sooner |
| Drop the selection when a request ends | A killed worker's request stays active for 10 minutes, so 1 GiB of those still decodes to 4 GiB everywhere. A lingering worker needs a way to reattach anyway |
| Store selections encoded | 1 GiB in the table, and as much in the log and in the snapshot buffer. The leader's one thread would decode them after a failover |
| Store a hash; the worker sends its selection to each leader | Each failover resends the selections: a few bytes for a strided request, at most 8 MiB |

Nothing ever read a selection without an attached worker, so replicating it bought nothing. It is
hashed in the connection's task, not on the leader's thread. Old log entries and snapshots are converted
as they are read. Ended requests still count toward the 1 GiB, so that an old log evicts the same
records on every replica, wherever its snapshot was taken.

## Measurements

Resident MiB, one run each on a loaded 32-core machine. Commit 76973b8 is a release build, and the others
are development builds.

| Build | Requests | Leader | Followers | Log and snapshot |
|---|---|---|---|---|
| 76973b8 | 32 | 1,248, and it aborted before the 36th | 1,042 and 1,027 | 523 MB at the abort |
| Hash only | 40 | 991 | 18 | 7 kB |
| Hash only, workers with `--no-relay` | 68 | 238 | 18 | 11 kB |
| The same, with `MALLOC_ARENA_MAX=8` | 72 | 307 | 18 | 12 kB |
| Hash only, and the planner releases selections | 72 | 273 | 19 | 12 kB |

The first guess for the leader's 991 MiB was glibc's arena per thread. The two rows without relays refute it. The cause
was a second owner: the planner kept the selections of the last 48 sparse relays of each region after
they had left. A planner must hold no selection of a removed peer.
