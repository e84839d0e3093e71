# An update deleted what the user changed just before its exchange

`cep get --update` checked the earlier output, exchanged it, and removed it recursively. A file that was created or edited between the first two steps
was lost. So was an edit of a single-file output, which a plain rename replaced. `update_deletes_late_change.py` stops the update in that interval.

No check before the exchange can close it, so the replaced output is now checked as it is deleted. A file goes only if the new output shares its inode, or
if its bytes match the earlier journal. Directories go by `rmdir`. The rest moves to `OUTPUT.kept-N`.

| Option | Verdict |
|---|---|
| Compare the timestamps of the last check | Saves a read. But a rerun after a crash needs them stored, and coarse timestamps miss an edit |
| Hash the replaced files again | Chosen. One function serves the update and the rerun. It costs one more read of the files that are not linked |
| Exchange back, and fail with status 2 | Changes of the new output would have the same interval |
| Keep the rest in `OUTPUT.cep/` | Users delete that directory |

A single file is now exchanged too. Without `RENAME_EXCHANGE` it is absent between two renames, as a tree is, since one rename would destroy the edit.

A write through a descriptor that stays open past the deletion is lost, as after any replacement of a file.
