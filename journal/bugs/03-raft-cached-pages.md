# Suspicion: the Raft files trust cached pages after a failed sync

**Found by.** A model, by analogy with outputs.

**Symptom.** None was observed.

**Fix.** Refuted by reading. A failed sync stops the writer for good, each start rewrites and syncs `log` and
`identity`, and a snapshot is renamed only after its sync. One gap was closed: a snapshot that an operator had just
copied from a backup was used without a sync.

**Tests.** None for that sync.
