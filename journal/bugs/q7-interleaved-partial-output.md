# Q7: an interleaved partial output was not reused

**Found by.** The model tester `check-outputs`.

**How it showed.** After the loss of `payload`, a rerun resumed 0 bytes of a partial output with runs of 1,500 bytes.

**Cause.** Reads were merged across gaps of up to 4 KiB, which a partial output lacks.

**Fix.** Reads of a partial output span no gap.

**Cost.** One read per run of such an output.

**Test.** `worker/interleaved_partial_output_is_not_reused.py`.
