# The demand index

## Problem

At full size there are 46 to 107 million pairs of a request and a cell. The planner must answer
"who needs this cell" and "who has it" in microseconds, within 2 GB, without a stall above 20 ms.

## Options

| Option | Result |
|---|---|
| An interval map split at every range | Reached 2 GB after 3 of 6,000 requests, with a stall of 12 s |
| A compressed bitmap per request, and a few recent sources per cell | Not built. It cannot list the requests that need a cell, which a holder's choice of receiver needs, and four recent sources rarely include one of the same shape among six basins |
| Three 64-bit masks per request and region of 64 cells, listed by region | Chosen. It is the same bitmap, stored so that both directions can be read |

The counters per cell are bit-sliced: adding a request's mask, or finding the most demanded cells of
a region, takes a few word operations for all 64 cells.

## Mistakes

- A request of 8,000 irregular ranges touches nearly every region, with one cell in each, so the
  index grew towards a record per cell: indexing took the whole leader for 45 s, and 5 assignments
  per request were issued. Requests now share a budget of open regions.
- The budget first had no effect, because every receiver that waited for a busy holder indexed
  further regions in search of a source. It now does so only if no indexed cell has one.
- Idle receivers repeat their snapshot, and each was indexed again. Its hash is now compared first.
- Rebuilding counted the exact bytes of every adopted assignment. The request's mean suffices.
- With 50 million irregular ranges, 62% of the leader's time went into estimates of coverage, nearly
  all of them 0. A request now has a credit of estimates, which matches and assignments refill. At
  first a match in a single cell counted too; chance matches then kept the credit full, and the share
  stayed at 52%. Counting only matches over three cells took the first 45 s from 37 to 28 s of CPU.
- Indexing made four binary searches and a hash insertion per region. It now merges the snapshot's two
  sets in one pass, and consecutive regions need no hash table. With the counters' planes inline, that
  took a rebuild from 0.85 to about 0.7 s, after the compact tables had taken it from 1.03 s.

## The first-copy flow

The solver keeps every class assigned in full and moves bytes from holders above the mean finish
time to those below, by Dinic's algorithm; a remaining excess marks a cut, and both sides are solved
again. It can therefore stop after any path, which bounds a step. The demand is summed anew for each
solve, not maintained, so a changed placement needs no repair. Warm starts were not built.
