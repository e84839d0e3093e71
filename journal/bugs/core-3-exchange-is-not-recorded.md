# Nothing durable recorded that an update had exchanged its outputs

A tester, which is a model, found two effects (core-3 and core-5). After a power loss or a kill, the rerun downloaded an intact output again. With an
edit, it deleted the journal and called intact files modified.

**Cause.** The earlier state was removed last and without a sync. Content then decided which state described the output, and that fails if both do or
neither does.

**Fix.** The marker `exchanged` outlasts the replaced output and its state, and their removal is synced, also for `--overwrite`. A journal that proves
the whole output for the stored request wins over the earlier state.

**Tests.** `completed_update_is_downloaded_again.py`, `edit_after_power_loss_discards_journal.py`,
`edit_after_a_crash_in_the_exchange_is_one_of_the_new_output`.
