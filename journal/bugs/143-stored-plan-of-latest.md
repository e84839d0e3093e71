# 143: `download_dataset` of `NAME@latest` returned a superseded version

**Found by** a tester (a model).

**How it showed.** After an interrupted download of another selection to the same output, a repeated call used its stored plan of the earlier version.

**Cause.** Any `payload` in the state directory counted as this call's unfinished request. A glob of versions always used its stored plan.

**Fix.** For an alias or a glob of versions, a plan is used only if the stored request has the key of that plan's query, as in `cep get`.

**Tests.** `test_stored_plan_of_a_complete_download_does_not_resolve_a_name` and `download_of_latest_returns_earlier_version.py`.
