# Ctrl-C was ignored during NetCDF-4 reads

**Found by.** An earlier model tester, for up to 10% of the signals.

**Cause.** h5py keeps its identifiers in a `WeakValueDictionary`. Its callback is often the first Python code after a
call of HDF5, so it runs the signal's handler, and Python ignores exceptions of callbacks. All 48 of 237 signals at
random times that were ignored ended there. xarray with h5netcdf ignored 16 of 150 on a local file.

**Fix.** While the main thread uses HDF5, `sys.unraisablehook` collects `KeyboardInterrupt` and `SystemExit`. They are
raised at the next read, or at the end of the block. None of 227 signals was ignored afterwards; one surfaced as
`SystemError`.

**Not changed.** A program that passes an fsspec file to h5py itself has the behavior of h5py.

**Test.** `test_interrupt_within_a_finalizer_of_h5py_is_raised`.
