# AN3: a stream of fine strides uses many times its window (open)

**Found by.** The model tester `core`.

**Symptom.** A stream of `0:2:4:COUNT` with a window of 16 MiB used 460 to 510 MiB, and a contiguous one 64 MiB. Commit e2b03d5 fails too.

**Cause.** From reading the code: `split_pieces` in `cep-store/src/worker/record.rs` keeps 64 bytes for each run of each block that is being stored.

**Untried fix.** Iterate over the runs instead of collecting them. That changes how received bytes are stored.

**Test.** `fine_strides_exceed_stream_window.py`, expected to fail.
