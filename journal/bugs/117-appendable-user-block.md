# `--appendable` accepted HDF5 after a user block

**Found by.** The model tester `storage`.

**Symptom.** The publication exited with 0, and an append made the sealed version corrupt.

**Cause.** The signature was sought only at offset 0.

**Fix.** It is sought at every offset that HDF5 allows. Other formats whose append rewrites an index or a footer are refused too, and the header of NumPy is
copied. A file without a known signature still counts as one that only grows: text and raw records have none, and the manual promises them.

**Tests.** `appendable_accepts_hdf5_with_user_block.py`, `format_whose_append_rewrites_scattered_bytes_is_refused`.
