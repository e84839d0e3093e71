# Bug 24: concurrent reruns of a complete output failed

**Found by.** The model tester `worker`.

**How it showed.** Of 1,280 reruns with `--index`, up to 256 exited with 1 and 8 read a corrupt index. Others exited
with 2, "the version was removed".

**Cause.** The index was written after the release of the lock, through one temporary path. The leader used `NotFound`
both for a superseded incarnation and for a removed version.

**Fix.** The index is written under the lock, and only if it differs. Its path is checked before the transfer.
`CallError::IncarnationEnded` makes the session register again. Lingering reruns, which supersede each other, double
their delay up to 60 s. All 1,280 and 160 runs of the scripts exit with 0.

**Cost.** One more variant in the wire protocol. A superseded rerun can take up to 60 s to relay again.

**Test.** `reruns::concurrent_reruns_succeed_or_find_the_output_locked`; `worker/concurrent_reruns_*.py`.
