# Any state directory let a selection's titles pass without their check

**Found by.** A model review of the rule that a selection yields itself or an error.

**How it showed.** With `--overwrite` beside another request's state, and no leader for 3 s, a first row that names a file
was dropped as a title, and the output was replaced.

**Cause.** A run counted as a rerun, whose first run has checked the titles, if `OUTPUT.cep/` existed.

**Fix.** The state must be that of the same query and cluster.

**Cost.** None.

**Test.** `selections::state_of_another_request_does_not_excuse_a_title_from_its_check`.
