# Bug V2b: a newer check refused the rerun of an earlier download

**Found by.** A model reviewer, from the code. With a grid in only the first file, the error of V5 came before the fallback
of V2. `open_output` was not affected.

**Cause.** The fallback covered only the transfer, and not the planning. It also requested one copy of a scalar coordinate,
of which e2b03d5 had requested and compared all.

**Fix.** It covers both, and plans as the stored format did. It applies only if the stored description or plan has the same
selection, or if neither exists. The key of a stored plan has a version, so that `overwrite=True` passes the new checks.
No attempt failed.

**Later.** That exemption was too wide; see [bug W1](w1-state-disables-checks.md).

**Cost.** The first rerun after the upgrade reads the metadata again. An earlier download keeps its values, right or wrong.

**Test.** `test_rerun_accepts_what_an_earlier_release_has_downloaded`. With the real packages, 64 random downloads of
e2b03d5 and 106 of 7ae4301 opened with equal values, and their reruns received no byte.
`test_download_of_format_1_is_accepted_by_its_call` follows the renaming of a private parameter.
