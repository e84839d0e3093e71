# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries are not updated when the code
changes, so the [manual](../README.md#documentation) is the description of today's product. [`bugs/`](bugs) has one file for each single bug, named
by its ID in [`tests/faults/index.tsv`](../tests/faults/index.tsv).

Start with [where the time goes](time-breakdown.md), [the dispatch policy](dispatch-policy.md) and [making "unavailable" a fact](holder-monitor.md).

## Measurements

- [Where the time of the main job goes](time-breakdown.md)
- [The main job with 128,000 real tasks](full-size.md)
- [A model of that job on one machine](full-size-model.md)
- [The regressions of the testbed](testbed-regressions.md)
- [Costs and gains since 9f269689](costs-since-9f269689.md)
- [The targets, and their results](targets.md)
- [The baseline](baseline.md)
- [From 15 to 1,000 machines](real-machines.md)
- [6,400 processes on one machine](wide-scale.md)
- [A family of workloads, and the floor](workload-family.md)
- [Shared hosts in the testbed](shared-hosts.md)
- [What the fixes of `bugs/` cost together](cost-of-fixes.md)
- [Measurements until commit 76973b8](measurements-until-76973b8.md)
- [Measurements of earlier commits](earlier-measurements.md)

## Planning

- [The dispatch policy](dispatch-policy.md)
- [The demand index](demand-index.md)
- [One cost model for the planner](cost-model.md)
- [The model of link rates](link-model.md)
- [Planning for hosts that unite 128 tasks](planner-effort.md)
- [Who sends what with 400 hosts](hot-holders.md)
- [Reports as differences](report-differences.md)
- [Searches on several threads](parallel-searches.md)
- [A second source takes over overdue pulls](overdue-pulls.md)
- [The slowest seeds of the families](schedule-tails.md)
- [Stages on workers, for selections that overlap in part](union-stages.md)
- [The cache on idle nodes](cache.md)
- [Locations for readers without a planner, and caches per site](sites.md)
- [Fairness between credentials and jobs](fairness.md)
- [Admission control for overloaded nodes](admission.md)
- [The requests that decide a job's end](critical-requests.md)

## The data path

- [Filling a fast link](data-path.md)
- [Pulls or streams, and the CPU time per byte](data-plane-cost.md)
- [The threads, windows and connections of a receiver](data-executor.md)
- [Flow control between a receiver and its sources](pull-window.md)
- [The fixed cost of a pull](pull-cost.md)
- [One connection pool, and the choice of a holder](connection-pool.md)
- [Reading from a holder's disks](disk-scheduler.md)
- [The CPU time of strided requests](strided-blocks.md)
- [The CPU time of many small files](small-files.md)
- [The CPU time of thousands of slow workers](worker-cpu.md)
- [The random number generator at startup](startup-entropy.md)
- [Small reads: direct pulls, referral and block cache](direct-reads.md)
- [Ordered streams](streams.md)
- [Message encoding: postcard or prost](message-encoding.md)

## Hosts

- [The host agent](host-agent.md)
- [A task takes over its agent's evidence](agent-handover.md)
- [The simultaneous start of 128,000 tasks](simultaneous-start.md)
- [The order of an agent's tasks](task-order.md)
- [Small reads under load](small-reads-under-load.md)
- [The CPU time of a host with 128 tasks](host-cpu.md)
- [The mount and the gateway](mount-and-gateway.md)
- [The mount waits for lost bytes](mount-waits.md)
- [Agents whose caches evict](evicting-agents.md)

## Outputs

- [What a worker stores in order to relay and resume](worker-store.md)
- [Writing a large output](output-writes.md)
- [The final check without a second hash](final-check.md)
- [Updating an output to another version](updating-outputs.md)
- [Durability, conversion and comparison in the worker's store](worker-state-safety.md)
- [Write errors and locks on shared file systems](shared-filesystems.md)

## Failure detection

- [Making "unavailable" a fact](holder-monitor.md)
- [The holder diagnoses its own disk](absence-list.md)
- [A holder without a session asks its receivers to renew its lease](lease-renewal.md)
- [A false status 3 behind an unbounded queue](long-queues.md)
- [Reports of lost bytes](loss-reports.md)
- [Workers on saturated cores](cpu-starvation.md)
- [Replacing the failure detector](failure-detector.md)
- [When a worker reports a range as unavailable](unavailability.md)
- [False reports of streams in the simulator](simulator-false-reports.md)

## Schedulers

- [Storage, timing and networking of a Raft replica](raft-replica.md)
- [The scheduler recovery rule](scheduler-recovery.md)
- [The cluster epoch](cluster-epoch.md)
- [Calls that take effect once](repeated-calls.md)
- [The model of moves missed broken rules](model-of-moves.md)
- [Finding the leader, and leases](leader-discovery.md)
- [The load of the leader's thread](leader-load.md)
- [The leader with 128,000 tasks](leader-scale.md)
- [A catalog of many versions and many files](catalog-scale.md)
- [Selections in the replicated state](selections-in-the-log.md)

## Versions and copies

- [Publication and seal](publication.md)
- [Publication compares the page cache with the disk](publication-reads-the-disk.md)
- [When a replica starts to count](pending-replicas.md)
- [Recent and inaccessible files](recent-fingerprints.md)
- [Symbolic extents](symbolic-extents.md)
- [Versions that share their parent's segments](shared-segments.md)
- [`NAME@latest`](latest-version.md)
- [Appending in place](appending-in-place.md)
- [What a step of a running model publishes](what-a-step-publishes.md)
- [Pinned copies, drain, replicate and scrub](pinned-copies.md)
- [The status counts copies by group, from symbolic announcements](counting-copies.md)
- [A result for each copy, and status 3 only for facts](scrub-results.md)
- [Automatic repair](automatic-repair.md)
- [A copy counts only on evidence, by one rule](evidence-of-copies.md)

## Python

- [Reading and downloading datasets](dataset-reads.md)
- [Rules in place of guesses in the dataset reader (bugs 94 to 98, 102 and W1)](dataset-rules.md)
- [Opening thousands of files, lazily and in other processes](many-files.md)
- [Identity and values in the Python client](python-identity-and-values.md)
- [One type for each Python error, and no error that reads as absence](python-error-types.md)

## Operation

- [Revocation of credentials](revocation.md)
- [Access rules and the log of changes](access-rules.md)
- [Rules by dataset name](rules-by-name.md)
- [Naming the limiting resource](status-page.md)
- [Default addresses](default-addresses.md)
- [Readers choose among a node's addresses](node-addresses.md)
- [Ports and process identity in a local cluster](local-cluster.md)

## Testing

- [The black-box checker](chaos-checker.md)
- [The fault simulation](fault-simulation.md)
- [Fuzzing, and the old release's tests](fuzzing.md)
- [The promises, checked through every interface](promise-check.md)
- [Checking every fsync against a power loss](power-loss.md)
- [Checking upgrades and installations](upgrade-checks.md)
- [Flaky tests](flaky-tests.md)
- [Import cycles within crates](module-cycles.md)
- [Audit of the code against its dependencies and its promises](audit.md)

## Reviews

- [Review of the access rules](review-access.md)
- [Review of the host agent, the data path and the mount's split reads](review-agent.md)
- [Review of the catalog and the leader at scale](review-catalog.md)
- [Review of drain, replicate and scrub](review-copies.md)
- [Review of the data path](review-data-path.md)
- [Review of the failure detector, the leases and admission control](review-detector.md)
- [Review of the cluster epoch](review-epoch.md)
- [Review of the absence list and the connection pool](review-holder-and-pool.md)
- [Review of seven late fixes](review-last-fixes.md)
- [Review of the mount, the gateway and globs](review-mount.md)
- [Fault checks that had been loosened, compared with the promises](review-of-weakened-checks.md)
- [Review of the dataset rules and the Python errors](review-python.md)
- [Review of automatic repair](review-repair.md)
- [Review of jobs, sites and stages on workers](review-shares.md)
- [Review of volatile storage, ranks, users' files and the status (90, 91, 93, 99 to 101, 104, W7, W8, W15)](review-storage-and-status.md)
- [Review of `NAME@latest`, `--update`, `--appendable` and datasets of many files](review-update.md)
- [Review of versions with a parent](review-versions.md)
- [Review of the tests that changed during the work on speed](review-of-speed-tests.md)
