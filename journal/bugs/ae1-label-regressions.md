# AE1 to AE3 and AE6: regressions of the rule for labels

**Found by.** The model tester `check-python`.

| Bug | Cause | Fix | Test in `tests/faults/python` |
|---|---|---|---|
| AE1: members of different days were mixed | A date counted only if it changed | It always counts | `constant_dates_of_subdomains_are_not_compared.py` |
| AE2: `2020/02/01` was mixed beside a counter | Only ISO dates counted | Other common forms count, anywhere in a text | `dates_with_slashes_are_not_compared.py` |
| AE3: a loss of the last month failed a read of the first | A diagnostic made the read need all files | Open | `diagnostic_requires_unselected_files.py`, expected to fail |
| AE6: complete ranks are refused | A sum from 0, a file name, or an ISO wall clock beside a step number has the values of a label | Open, since accepting them would mix steps | `diagnostics_of_complete_ranks_are_refused.py`, expected to fail |

**Failed attempt.** For AE3, the available files could confirm the steps. A month then told the remaining indexes apart, so a loss turned an error into
mixed days (AJ8 of the model tester `check-repairs`, `loss_lets_coarse_date_confirm_steps.py`). Any subset of the files allows that, so it was undone.

Two more fixes of AE3 were rejected on paper. Trusting the model time of the selected index alone would mix members or forecasts with equal times.
Reading all times while opening would make every such dataset wait for bytes that its reads may never need.
[AM1](am1-common-dates.md) has replaced the classification of labels, which widens AE6 to every diagnostic of ranks without a model time.

The first fix of AE2 took `frame 000001` and `juno0001` for dates, which mixed or refused ranks (AJ1 and AJ2 of the model tester `check-repairs`).
The pattern now needs a valid month. The tests are `text_counter_counts_as_date.py` and `host_name_counts_as_date.py`.

AE3 and AE6 were later fixed by [the rules for shared indexes](../dataset-rules.md).
