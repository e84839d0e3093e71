# Calls that take effect once

## Problem

A client repeats a call after an election or a broken connection. Idempotence was the job of each command: `rm` had a nonce, `cancel` an incarnation, and
`drain --cancel` a drain ID. Five later commands had nothing ([bugs](bugs/115-repeated-calls.md)). The nonce of `rm` was not enough either, because the
access rules and the log of changes ran before the catalog looked at it.

## Design

`SchedulerClient::call` gives all attempts one random ID. On the leader, a call commits through a `Proposer`, which wraps each command with that ID.
The entry of the call's *final* command records its result, and the log refuses every later command with that ID. A repetition looks for the result before
anything else, even before the check of its rights, and after a read barrier: a new leader serves before it has applied its predecessor's entries.

A command is final unless its handler calls it a step, and a second final command fails the call. So a new command is covered by default.

## Options

| Option | Result |
|---|---|
| A nonce for each of the five commands | The mistake would return with the sixth |
| Record the reply in a second entry, after the handler has returned | No classification of steps, but the leader can die between the two entries, which is the bug |
| Record the result of every step, and run the handler again | A repeated seal must start again under the new leader, and a repeated publication would ask a node to adopt into a removed version |
| Only the log recognizes a repetition | Checks before the proposal fail on the first attempt's effect. Replicas also enforce a revocation as soon as it is in their log, so a second entry does harm even if it is refused |
| Record failures too | Not needed: a failed command has changed nothing, so its repetition is simply a later attempt |
| One sequence number for each client, as in the Raft dissertation | A client has concurrent calls, and most live for one command, so the table would be no smaller |

## The bound

The table keeps 4 MiB or 24 hours. A repetition states how long ago its first attempt was sent. If the table has dropped a result since then, the call
may change nothing, and fails with an unknown outcome. That comparison uses the leaders' wall clocks. It errs toward a second effect only if
they differ by more than the time in which 50,000 changes were made.

Results are stored as opaque bytes, so that a later change of a reply needs no new scheduler format.

## The command that it missed

`cep replace-scheduler` uses the replicas' own service, and a tester showed that its repetition undid a later move. It has two entries and no state of the catalog,
so it first asks the leader how many addresses the replica has had. A repetition that finds its address among the later ones does nothing
(`repeated_replace_scheduler_undoes_later_move.py`).

## What remains

The steps of an attempt that never reached its final command may run twice: opening a version, and the start and end of a seal.
The nonce of `rm` stays in the log's command, because logs of format 5 replay with it.
