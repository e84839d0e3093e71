# ACC1: a running client read a removed version

**Found by** an audit of the documents' exceptions, which a model made.

**How it showed.** An agent served a removed version for up to 20 s, and for good if the schedulers stopped meanwhile. A client read the files that the version shared with another for as long as it ran.

**Cause.** The agent only polled, and a client asked again only after a failed read.

**Fix.** The leader announces checksums of the removed versions, and both then ask in the background. See [Rules by dataset name](../rules-by-name.md#removals).

**Test.** `credentials/idle_client_of_agent_reads_removed_version.py` and `running_client_stops_reading_a_removed_version_whose_bytes_are_shared`.

ACC2 and ACC3 are open. That entry describes them too: a first list while a node is down, and a lost rule that no peer knows.
