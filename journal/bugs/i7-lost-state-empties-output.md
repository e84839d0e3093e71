# I7: with its state lost, a partial output replaced the last copy

**Found by.** The model tester `check-final`.

**How it showed.** `request` and `journal` were truncated, and the holder was dead. After an interrupted `get b --overwrite`,
`get a --overwrite --allow-partial` replaced the complete output by an empty one. So did a plain deletion of `OUTPUT.cep/`.

**Cause.** The output counted as foreign if `request.previous` named another request or was empty, or if any journal record
contradicted it. After damage, these files may belong to a request that never wrote the output. Q1, G4, G7 and U1 each
repaired one such inference.

**Fix.** An output that has the structure of one of this request, and bytes that the partial one lacks, is kept unless
evidence about the output itself shows it to be foreign: a wrong byte, the checksums of another request, or a marker that
is written after the rename and names the output's inode, time and request. A lost file can only remove evidence. A record
shows a wrong byte only if its hashes lead to this version's root, and the group has none of its edge bytes.

**Alternatives.** Checksums alone cannot identify an unreadable output (I4), or one without a journal (J6). Keeping every byte
of the version would refuse `--overwrite` with another selection, which e2b03d5 promises. Status 3 for a kept output would
present unverified bytes as the partial output, as in the first fix of bug 4, so it stays 1.

**Cost.** One more empty file per output. A foreign output without state, with the very names and lengths of this request and
no available byte that differs, is kept with status 1. So is a strided output whose only modified bytes are unavailable.

**Changed test.** `partial_output_overwrites_the_output_of_another_request` required an empty output to replace such a file,
which cannot be distinguished from the last copy. It now requires the refusal, and the replacement once a byte differs.

**Test.** `crates/cep-store/tests/worker/last_copy.rs`, which failed at seed 6 before, and passed 12,000 seeds after;
 `worker/lost_journal_and_request_empty_output.py`.
