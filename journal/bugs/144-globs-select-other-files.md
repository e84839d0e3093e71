# 144: a glob selected other files than a shell

**Found by** two testers (models).

**How it showed.** `[^a].nc` selected only `a.nc`. `months//1*.nc` selected `01.nc` and `11.nc` in place of 10 to 12, and panicked on a name that starts with a
multi-byte character. Both exited with 0.

**Cause.** The crate `glob` negates only with `!`, and has no classes. And the names of a listing were cut at the length of the directory as typed, not as listed.

**Fix.** `[^` becomes `[!`, a class is refused, and the pattern is normalized before anything is resolved.

**Tests.** `sets_are_negated_as_in_a_shell_and_classes_are_refused`, and `cluster/urls_and_globs.rs`.
