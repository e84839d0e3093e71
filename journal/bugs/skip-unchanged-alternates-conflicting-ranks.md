# Ranks that disagreed about a file sealed old and new content in turn

**Found by.** The model tester `storage`.

**Symptom.** Two ranks had one file, and one rewrote it. With `--skip-unchanged`, the steps had the old and the new content alternately.

**Cause.** The rank whose file equals the parent's omits it, so the seal never compares the two.

**Fix, in part.** With `--part`, `publish` exits with 2 for a file that is unchanged since the node bound it, if the parent has other content. It sees only the bindings
of the layers that the parent uses, so it misses the conflict once no file of the earlier step is left.

The first version of that check also refused a rank's own symbolic link that had moved to an earlier checkpoint (late-1, found by another tester), since bindings
have paths and no names. A segment that was published from the same directory is now no conflict. Test: `skip_unchanged_refuses_moved_link.py`.

| Other option | Why not |
|---|---|
| Inherit the other rank's content | The version would silently differ from this rank's directory |
| Skip no file with several holders | Pinned copies are holders too, so a dataset with a target would inherit nothing |
| Give the seal the names that each publisher has omitted | This would be complete. It changes the node's publications, the inventory and the seal, and has not been tried |

**Tests.** `skip_unchanged_alternates_conflicting_ranks.py`. The remaining case is `skip_unchanged_alternates_ranks_that_rewrite_all_files.py`, an expected failure.
