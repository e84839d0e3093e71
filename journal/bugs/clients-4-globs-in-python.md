# clients-4: a glob of versions listed other datasets, and other faults of globs

**Found by** a tester and a reviewer (models).

**How it showed.** One restricted dataset made `run@step-*/out.nc` fail for other readers. `find` of an open or removed version returned no file and no error.
`[^a]` selected the opposite of what the command line selects.

**Cause.** fsspec walks from the root if the first component has a wildcard. Every `InvalidRequestError` of a listing became an absent directory.

**Fix.** The versions are matched first. Only an unknown version or an invalid name is absent in a listing. `[^a]` and `[[:digit:]]` are refused, since Python's
`glob` and a shell disagree on them.

**Tests.** `glob_of_versions_lists_other_datasets.py` and `test_globs.py`.
