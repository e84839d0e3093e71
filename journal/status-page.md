# Naming the limiting resource

## Problem

The status said "its sources are busy" whenever no other reason applied, so also for a slow worker, a saturated rack and
a wrong interface. An operator would add replicas, which helps in none of these cases.

## Design

The planner already estimates each link's load. Each assignment of a request is attributed to its source's uplink if that is
saturated, else to the most expensive link of a location on its path, else to the path itself. The most frequent kind is the reason.
No new measurement or message is needed.

## Precedence

A worker's own capacity is estimated from its highest rate, so its link also looks full behind any steady bottleneck. The link
model sampled the reasons of four workers, with each order of the tests:

| Real limit | Location before the worker's link | The worker's link first (chosen) |
|---|---|---|
| The workers' links, in a rack with spare capacity | 0 of 41 correct | 41 of 41 |
| The rack's link | 150 of 159 | 91 of 159; 65 name the worker's link |

A rack's capacity is assumed to be at most the sum of its peers' links, so its price is high whenever they are all busy. That is the
normal state of a healthy job, and blaming the rack there was the worse error. A node reports its own busy time, so it precedes both.

## Limits

A worker behind a slow interface and one with a slow disk have the same reason, because the leader sees only rates.

## Totals, losses and errors

Tried as an operator would, the page hid losses far down, had no totals, and said only "failed".

- **Job totals** come from one scan of the request table for each status. With 128,000 active requests in 20 jobs, the draft takes 110 ms in the
  test profile on a loaded machine, of which the existing scan of active requests is 73 ms; a search takes 340 ms. The state is locked for reading
  meanwhile. Counters per job would avoid the scan, but job names are not replicated, and a search could not restrict them.
- **A worker's error** travels with its outcome, and stays on the leader beside its host and job. In the log it would survive an election, at the cost
  of a new record format and up to 100,000 messages in each snapshot.
- **Copy progress** is reported by the command, since the leader sees only single tasks and not their total. An entry expires after 5 s, which also
  covers a killed command.
- **The summary** sums only each version's own bytes. A child's row includes inherited bytes, so a sum of rows would count them repeatedly.
