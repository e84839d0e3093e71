# Bug 57: each read waited its own 20 s for a known loss

**Found by.** The model tester `python`, with `lost_netcdf4_metadata_is_reported_late.py` and
`small_reads_near_loss_take_20_s_each.py`. `xarray.open_dataset` raised after 704 s, and available bytes near a loss had
not arrived after 420 s.

**Cause.** Each scheduled request has its own failure detector, and the client kept nothing of its verdict. HDF5
continues after a failed read. The cache of a file waited for a report about bytes that only its read-ahead needed, for
every small read.

**Fix.** The client remembers a confirmed loss for 8 s (`client/losses.rs`). It fails a read only with new evidence: the
read's direct pulls fail in the same way, a leader names the same addresses, and no silent holder answers a ping. Other
bytes of a lost holder still get a scheduled request, which has 0.4 s after its acknowledgement to receive a byte from a
relay or a cache. Blocks and read-ahead use `try_read`, which gives up when the holders fail; the requested bytes are
then read alone. The two scripts now take 25 s and 5 s in all.

**Rejected.** Passing the verdict to the next request's detector: the leader names lost cells only every 2 s, and HDF5
makes dozens of reads. Failing all bytes of a lost holder at once: relays and caches may have them. Keeping the first
error within `read_dataset`: an error at each of the 74 offsets that opening a file reads already ended that call.

**Cost.** Within those 8 s, bytes whose only source is a relay or cache that needs more than 0.4 s are reported. An
unconfirmed loss is not remembered, so without a leader each read of an fsspec file still takes 20 s to fail.

**Later.** The 0.4 s caused [bug V3](v3-remembered-loss-hides-relay.md), and an answer of the leader replaced them.

**Refuted.** Opening NetCDF-4 was suspected to wait repeatedly where no loss is remembered. With a holder that only the client
cannot reach, `read_dataset` and `load_dataset` raised after 23.4 and 21.7 s, and without a leader after 21.5 and 21.3 s
(`unconfirmed_metadata_loss_is_raised_late.py`). Separate calls still wait 20 s each, which is within the promise.

**Test.** `test_confirmed_loss_lasts_until_the_holder_returns` and `test_small_reads_do_not_wait_for_lost_neighbors`.
`test_confirmed_loss_ends_with_a_new_replica` guards against false reports.
