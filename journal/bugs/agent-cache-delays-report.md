# An agent's cache hid the loss of a holder

An agent watched only the holders of bytes that its cache lacked, and so vouched for a slow task whose only holder was dead. The task was silent while the
cache served it, and started the 30 s again when the agent ended. In `agent_cache_delays_report.py`, one download completed after 35.5 s without a report,
and the other reported after 47.1 s.

| Option | Verdict |
|---|---|
| Count the cache as a source | It is evicted, and ends with its process. The promise would depend on the agent |
| The task leaves the agent, as for uncached bytes | It fails although the cache has its bytes, unless a leader happens to route it to that agent |
| The task stays, and only its credit grows | Its own detector still needs 9.5 s after the agent's end |
| Every task always watches | A liveness query from each task every 3 s, which the agent exists to avoid |
| The agent watches all that its tasks lack. While only the cache has some of it, the task runs its own watch and stays subscribed | Chosen |

That report is pending, like one of bytes that relays deliver, so it ends no request. The watch is the one that the task keeps after a departure, so the end
of the agent changes nothing about the report. It stops when the agent vouches again.

Two details would have broken it:

- The leader names lost cells only among those that a receiver lacks. So an agent with cached demand asks the replicas for the revisions of the absence lists.
- A receiver that has been idle for minutes has no recent sign of life of any holder, and would suspect them all when a task joins. Its watch is suspended while it has no demand.
