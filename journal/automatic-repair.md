# Automatic repair

With 400 nodes, disks fail every week. `cep replicate` needs an operator, takes one version, and hashes every copy first: it read 1,093 MB to copy 272 MB.

## What selects the work

| Option | Outcome |
|---|---|
| Run the job of `cep replicate` in the leader | Not built. Its evidence is a hash of every counted copy, which is the fourfold read |
| Trust the announcements alone | Not built. Above a size limit they omit the identities of files, so two copies cannot be told from one file on a shared file system |
| Announcements select; the holders then report, without hashing | Chosen. The rules for counting and placing stay in `BatchCopies`. A false suspect costs one `stat` per file, and is deferred like a failure |

There are no rounds: one slow source would hold up the next. Jobs run across surveys, and a survey skips their segments. One retry delay for each version covers
all reasons for which a job changes nothing.

## Outages

Counting all dead nodes would suspend repair for good after three failures that nobody has forgotten. Counting those that share a segment with a deficit has the same fault under
random placement. So the count is of the nodes that have yet to reach the delay, and their clocks restart while there are too many. The clocks are committed once a minute,
and when they reach a delay.

## Deletion

The danger is an order that arrives late: a node pauses, another leader or a drain counts its copy, and then it deletes. A node that follows the placement would also delete after a
restored catalog. So the order is a task that nothing repeats, and the node obeys only if no other check has touched those segments since the same run prepared it. A count of deletions in the log
voids the checks of a concurrent leader. Every failure therefore leaves a copy too many, which the node records again.

The unit is the binding that one task has stored, since removing single segments would need holes in `N.data` and a rewritten index. Its segments had the same holders, so they mostly become surplus together.

## Placement: a wrong guess

The first version gave each batch to the node with the fewest running bytes. That is the node that has just finished the previous batch of the same source, so a source's copies
probably all went to two partners. Repairing one node of 32 then took **85 s, 27 times the bound** (`bench/repair.py`, one run on a busy machine). The choice now also counts what a node has
received from that source.

## Priority

A strict priority would starve repair on a cluster that is always busy. Repair is an owner in the fair queues whose bytes count 16 times. A job that saturates every node took 55.6 s beside a repair,
and 52.4 s alone: 6% more (the same run). The nodes read 1.06 times the lost bytes.

## Time of a repair

One run each, with `bench/repair.py` on a busy machine. The bound is 3.1 to 3.2 s. The times include up to a second of polling, and one file takes 2 s.

| Placement | Time | Over the bound (the target is 1.5) | A job beside it |
|---|---|---|---|
| The idlest node | 85 s | 27 | 6% slower |
| Spread by source, 8 batches for each node | 12.2 s | 3.9 | 7% |
| 32 batches for each node (development build) | 5.9 s | 1.8 | 7% |

Repair can use only the nodes that have the other copies. If two nodes have published the same files, one link sends them all.
