# A strided replica from the same path displaced the whole file

**Found by.** The model tester `check-seals`.

**Symptom.** One damaged byte in `N.edges` then gave status 3, although the published file was intact.

**Cause.** A copy displaced any other from the same file that had no further groups, even with edge groups.

**Fix.** It must also read from that file every group that the other does.

**Tests.** `nodes/edge_groups_displace_whole_file.py`.
