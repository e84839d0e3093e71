# A read error of the payload repeated pulls without end

A tester, which is a model, found it. `durable_bytes` fell, and the healthy holder was blamed every 3 s. The tester suspected the same for reads that
return wrong bytes.

**Cause.** A small block is verified against its stored neighbors. Their read error became a proof error of the source, and retired them.

**Fix.** A read error ends the run with status 1, and retires nothing unless a failed writeback explains it. A lack of descriptors or memory never
does. After any real damage, blocks come with whole proofs, so the download reaches the final check and its limit of three repairs.

**Tests.** `payload_read_error_repeats_pulls_forever.py`, `wrong_reads_of_payload_repeat_pulls_forever.py`.
