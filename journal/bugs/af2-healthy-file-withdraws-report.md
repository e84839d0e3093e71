# Bug AF2: a healthy file delays the report of hundreds of blocked ones

**Found by.** A model tester (`check-backlog`), in the fix of K32.

**Symptom.** 600 blocked files were reported after 18.5 s. With 10 healthy files beside them, 339 were withdrawn, and
the report was complete again after 78.6 s.

**Cause.** Any call that returns ends all refusals of its lane. The worker then finds only a few of the untried files
per 5 s.

**Fix.** None was tried. Keeping the refusals would report healthy files again, and end their requests with status 3,
which is worse than a late report. The node would have to read each refused file itself before it withdraws the refusal.

**Tests.** `record/healthy_files_delay_report_of_blocked_files.py`.

**Later.** The node now finds this itself; see [the absence list](../absence-list.md).
