# ACC6: a list from a node's old file locked the owner out

**Found by** a tester, which is a model, in the fix of [124](124-new-version-ignored-list.md).

**How it showed.** A restore had lost a list under the previous release. After the upgrade and a repetition of `--readers`, the holder refused the dataset's owner.

**Cause.** The conversion gave the absent owner and publishers the list's revision, which was later than that of the restored ones.

**Fix.** Those two fields get revision 0. The converted list has no signature, so the schedulers cannot adopt it; the node warns of that.

**Test.** `nodes_keep_their_stored_lists_of_readers`.
