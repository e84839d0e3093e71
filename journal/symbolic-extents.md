# Symbolic extents

## Problem

The full-size mixed workload has 78 billion runs in 8,664 patterns. Patterns of one request may
overlap or interleave, and so may the parts that MPI ranks publish. The data path needs the number
of selected bytes before an offset for every write, and the planner needs the overlap of two
requests in a cell.

## Options

| Option | Result |
|---|---|
| Expand every pattern into an interval map | Measured with `cargo xtask bench metadata --variant mixed --naive`: 2 GB are used up inside the first strided request, after 3 of 6,000 requests, 10 million runs and a stall of 7 s |
| Keep a flat list of patterns | Not built. Counting a union of overlapping patterns needs either expansion or a symbolic intersection, and with the latter the tree below costs nothing extra |
| Normalize into a tree of runs and repeats with disjoint bounds | Chosen |

Where two repeats overlap, the result of a union, intersection or difference is periodic in the
least common multiple of their strides, so one period is computed and repeated. The union of two
overlapping basins of a trillion runs each encodes in under 200 bytes. The same operation cuts
published parts into segments, so overlapping strided parts stay symbolic too: 288 tiles with two
replicas each and one complete copy give 288 segments.

Strides without a small common multiple are enumerated, up to a step limit. Building a selection
then fails with an error. The planner's overlap count returns an estimate instead, because a wrong
estimate costs only time.

## Irregular lists

The first version stored lists of 24 runs as varint deltas and decoded them from the start. The
guess was that only requests with millions of ranges would use them. But every request of the
workload `disjoint` is a list of 8 ranges, and a profile of it at scale `wide` had 42% of all
samples in varint decoding, counting and searching. Lists now have 64 runs in fixed-width integers, each as wide
as the list's span needs, and are searched by bisection. That takes 10 bytes per run at full size.
Varint deltas remain the format on the wire and in the log.
