# K16: `iter_blocks` warned of lost bytes that its selection does not need

**Found by.** It was a documented limit.

**Cause.** The monitoring request covers whole files and Zarr arrays.

**Fix.** After a report, a background thread plans the reads of the affected files, and the warning is dropped if none of
them has a lost byte.

**Rejected.** Monitoring the exact bytes would read the chunk index of every file before the first block, and a lost index
would delay that block by 20 s.

**Cost.** A warning comes up to 2 s later. It is still logged if the check takes longer, or if the metadata that it needs is
itself lost. Its count includes unselected bytes.

**Headers.** The check first opened the file again, so the loss of a header that the reader had read caused a warning. It now plans with
a copy of the reader's array. For NetCDF-4 that has an HDF5 handle of its own, which reads the reader's cached blocks.

**Test.** `test_blocks_warn_only_of_selected_bytes` and `test_blocks_do_not_warn_of_a_header_that_they_have_read`.
