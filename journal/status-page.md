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
