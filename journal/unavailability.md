# When a worker reports a range as unavailable

## Problem

A range must be reported within 30 s, and never while it has a reachable source. The leader cannot
decide this: it may be absent, or may still hear a holder that this worker cannot reach.

## Choice

The worker keeps evidence per holder and not per range, so a check costs time in proportion to its
holders. Ranges enter only through *denials*: answers of a live holder that it lacks some bytes.
Probing a lost range and pulling without a leader are the same mechanism, a direct pull.

The threshold is 20 s and not 22 s, because the leader's last word can be a lease period late. Time
during which the worker was paused is not counted. Requiring only one failed probe after a pause was
rejected: a holder that restarts at that moment would be reported after one second.

## What was wrong at first

| First version | Found by | Fix |
|---|---|---|
| A denial counted 20 s from the first pull that met it. A holder that returned with an empty disk was reported after 29.5 s, and after 30.1 s with no leader | Chaos run | Direct pulls precede the leader's assignments, and a denial needs only 10 s |
| One old denial was enough, so a holder that had been repaired meanwhile was reported as corrupt | Chaos run | The holder must repeat the denial after 10 s |
| That fix made a request hang when two replicas had both lost a range | Simulation | See `fault-simulation.md` |
| Empty responses used up `--download-limit`, which would have stalled the search for the end of a hole | Reading | Unserved bytes are refunded |
| A delayed heartbeat of the leader counted as fresh evidence | Simulation | It is dated when it was due |
