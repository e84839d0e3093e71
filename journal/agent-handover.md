# A task takes over its agent's evidence

## Problem

An agent watches the holders for its tasks, but only a task reports. When the watcher changes, two promises conflict: a loss is reported within 30 s,
and a holder has 20 s before it is reported. The first design passed one bit per second, "all holders are fine", and gave the task a credit for the time without it.
That one number was wrong in every direction:

| Bug | The bit, or the credit |
|---|---|
| [162](bugs/162-tasks-leave-healthy-agent.md) | Was false for a moment before each ping, and the task left for good |
| [149](bugs/149-departure-shortens-report-delay.md) | Shortened the wait for holders that had nothing to do with the departure |
| [Short tasks](bugs/short-tasks-suppress-report.md) | Was true although nobody had checked |
| [Repeated search](bugs/task-repeats-search-of-agent.md) | Lost what the agent had found out |

## Design

Each status has `HolderEvidence`: the task's unsupported positions, their overdue holders, and the *silence*, which is the longest time for which any needed holder may have been failing unnoticed.
The task keeps the clocks in its `Handover`, because the agent replaces its receivers, and their watches, up to several times per second.

| The task's watch finds | Its report |
|---|---|
| A position that the agent had found unsupported for 2 s or more | When the agent's 12 s end. An overdue holder stays so until strong evidence |
| Within 10 s, a suspect holder that has served it nothing | After the usual 12 s, but at most 27 s after the start of the silence |
| Anything else | After the usual 12 s |

After the kill of an agent the silence is about 4 s, and after a pause about 8 s, so the second row takes at most a second from a holder that fails just then.
It takes more only if the agent had no recent sign of life either, as without schedulers, or if several agents fail in a row.

## Options

These were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Ping before a holder becomes suspect, so that the bit stays true | It needs a ping every 5 s in place of 8 s from each worker without schedulers. Pings already fill the slowest links in that state |
| Keep the credit, but only for holders that have not answered | A path that drops large packets answers pings, and would be reported after 35 s. A holder that pauses at the departure still loses 10 s |
| Assume the worst silence, 8 s, in place of passing it | A holder that fails during a pause of the agent has 14 s in place of 19 |
| Let the task stay and watch, as it does for cached bytes | It needs its own connections to every replica for that, which is most of the cost of leaving |
| **Pass the evidence, and leave after 6 s** | A holder that is away for up to about 13 s moves no task. A longer delay would leave a task too little of the 12 s to fetch lists and leases |

A first draft marked inherited holders only as failed. A task would then have needed another 11 s to ask for a route around a partition, by when a read into memory has raised.
So the attempt is backdated, and the monitor's clock starts at 20 s to make room for that.
