# A file that `--skip-unchanged` had omitted stayed after its deletion

**Found by** the model tester that reviewed the rule that [no removal applies to an omitted file](skip-unchanged-omits-file-below-removed-directory.md). It compared sequences of commands with and without the option.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A link was published, moved and published again with `--remove-missing`. The version had a file of the first directory | The leader compared the canonical paths of publications. Only the node knows their other spellings | The node reports which publications are superseded, and their omissions do not count | `skip_unchanged_keeps_file_of_replaced_publication.py` |
| A file was omitted, deleted, and named by `--remove` without a path. The version had it, and nobody could read it | The omission overrode the removal unchecked | The seal has the node hash each omitted file that a removal names, and fails if it is gone | `skip_unchanged_keeps_deleted_and_removed_file.py` |

Letting the later command win would drop the unchanged files of one rank when another removes their directory.

**Cost.** The seal hashes the omitted files below removed directories. A deleted empty file has no segment to check, and stays.

## Still open

The seal reports a disagreement in three cases that succeed without the option (`skip_unchanged_refuses_replacement.py`). In two, a later publication of the same publisher should replace the
earlier one, but the leader does not know which publication has supplied a file. Guessing that would hide a real disagreement between two ranks of one node.
In the third, the contents are equal, and their cuts differ, so the roots cannot be compared. Nothing wrong is sealed.
