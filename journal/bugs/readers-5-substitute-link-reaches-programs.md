# Bug readers-5: without a leader, a regular file looked like a symbolic link

**Found by.** A tester, which is a model, in the fix of bug 181. In an outage of 8 s, `readlink a` printed `a`, `stat --cached=always` showed a link, and
an open with `O_NOFOLLOW` gave `ELOOP` if the mount could not trace it.

**Cause.** A lookup that takes 2 s is answered with a link. The mount spared only `openat` with `O_NOFOLLOW`, and `openat2`.

**Fix.** It also spares `readlink`, `open` and a cached `statx`. A reader that the mount may not trace gets the link
only [when another thread cannot end](../mount-waits.md#lookups). The bug stays open for that case, and for readers that the mount cannot see.

**Test.** `substitute_link_reaches_programs.py`, `substitute_link_reaches_untraced_programs.py` and `untraced_lookups_cannot_be_killed.py`. The expected failures are
`killed_waiter_exposes_link_to_untraced_program.py` and `substitute_link_reaches_hidden_programs.py`.
