# AA12: with `--wait-for-version`, a rerun needed a leader

**Found by.** The model tester `core`.

**How it showed.** The rerun of an acknowledged request waited for 70 s while its holder was running.

**Cause.** The wait preceded any look at the state.

**Fix.** It ends if its first call finds no leader, and the state is that of the same acknowledged request. Once a leader
has denied the version, it goes on, since the version may be sealed again.

**Cost.** That call takes 20 s. If the holders are down too, such a rerun now ends like one without the option.

**Test.** `core/wait_for_version_prevents_offline_resume.py`.
