"""A seal refuses parts that disagree, and a step must not return to outdated content (docs/running-models.md, several ranks).

Trigger: both ranks have the file `a`. Rank 1 rewrites its file before step 1. No one touches `a` afterwards.
Expected: a command exits with 2 for the conflict, or all later steps have the same content. CONTROL=1 omits --skip-unchanged.
"""

from harness.conflicting_ranks import find_alternating_content
from harness.script import run_reproduction

run_reproduction(lambda: find_alternating_content(keeps_history=True))
