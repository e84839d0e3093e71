# Review of the host agent

## What broke

| Defect | Measured | Change | Test in `tests/faults/agent` |
|---|---|---|---|
| Arriving tasks replace the receiver every second. Each new watch trusted a dead holder for 3 s, and each new group began with an empty status | Reports after 42 to 44 s, when the arrivals had ended. Now 20 s | The watches of an agent share the end of their trust per holder, and a task keeps its last status | `arriving_tasks_delay_report.py` |
| The check for removed versions used a call that only nodes could make, and ignored the refusal | A running client still read cached bytes 45 s after `cep rm` | Every role may get a segment's record, as with `GetRecords`. A refusal is logged | `agent_keeps_removed_version.py` |
| The frame of a paused task kept its slabs, also after their eviction | 16 tasks added 127 MiB to a cache of 32 MiB. Now 20 MiB | The rest of a frame is copied after a write has blocked for 100 ms | `paused_tasks_exceed_cache_memory.py` |
| Only a scheduler could end a credential | Without one, an expired credential went on reading the cache | The agent watches the expiry itself | `expired_credential_reads_cache.py` |
| An agent that has never reached a leader refuses a connection after 2 s, and the client connected again for each direct read | 2 s per read | 30 s without the agent after such a refusal | `new_agent_delays_reads_without_leader.py` |
| The delay that collects small frames also held up a stream whose window cannot fill one | 60 MiB with `--window 256KiB`: 18.4 s, and 5.4 s without an agent. Now 5.4 s | No delay below a window of 1 MiB | None; it is only speed |
| A task that lost leaves while its last ones were sent could remain without a group | Found by reading, not reproduced | One lock for the test and the change | None |

For the late report, pausing the replacements until one watch has matured would also work, but delays new tasks by 3 s. With shared
trust, 50 tasks that arrived during 25 s all stayed with their agent, behind a holder of 500 kB/s and across a paused leader.

## What held

- Reports within 19 to 23 s for downloads, a blocked stream and Python reads, with a killed or paused holder and a killed or paused agent.
  The downloads and the stream also with a paused leader.
- 193 random strided downloads and streams of two versions through a cache of 32 MiB, with and without a directory, among killed and
  paused tasks: all correct, and all from the agent.
- Two clusters with the same version name on one host. Forked Python workers, also after the agent was killed.
- Downloads complete without any scheduler, also if the receiver or the agent is replaced then.
- Cancellation and SIGTERM while the agent is paused, and a rerun that is running when the agent continues.
- A started agent keeps no pipe, lock or working directory of its client.
- 800 tasks added 5 MB to the agent, and the last 600 of them 1.2 MB. Its descriptors did not grow.

## Fixed later

| Defect | Change | Test |
|---|---|---|
| A started agent was a child of its client, so a loop of `os.wait()` never ended | It forks again before its first thread. The Python launcher has none either | `test_started_agent_is_no_child_of_its_client` |
| A client that was paused during a direct read kept the slabs of its replies | Replies are copies, and the reads go on while a write blocks | `paused_readers_exceed_cache_memory.py` |
| `--download-limit` of the agent did not apply to direct reads | They count as one more receiver | `download_limit_applies_to_direct_reads` |
| The check for removals took a lost version to exist if a restored catalog used its ID again | It compares the root of one cached segment. Wrong bytes were never possible, since a block is found only with its root. An ID has 24 random bits, so only a unit test reaches this | `a_version_is_removed_if_its_id_is_unknown_or_has_other_content` |
