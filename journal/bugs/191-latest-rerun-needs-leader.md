# A rerun of `NAME@latest` with a title or a bracket needed a leader

A tester, which is a model, found it. Without a scheduler it exited with 4.

**Cause.** The checks of titles and globs looked for the key of a named version, and the state has that of the alias.

**Fix.** They use the key of the alias. That key precedes the expansion of globs, so each path must also be a name in the stored request.

**Tests.** `latest_rerun_needs_leader.py`.
