# Bug B3: two months shared an index although their `Times` differed

**Found by.** The model tester `clients`, with `tests/faults/python/concat_dim_compares_only_first_files.py`.

**Cause.** Two series were compared until they agreed once. Later only selected variables were compared.

**Fix.** A read also requests the variables with one value for each index, from those selected files that share an
index. Between subdomains only times, also as texts with a known name, are compared, because a sum may differ. A first version left out the
texts, which the model tester `check-python` found (W2, `text_times_of_subdomains_are_not_compared.py`).
A second compared all texts, and refused ranks with their own `time_written` (U2 of the model tester `check-reruns`,
`text_of_each_rank_is_refused.py`). A third had a list of names, which
lacked `xtime_startMonthly` (Y2 of the model tester `check-last`, `other_time_texts_are_not_compared.py`). A name now needs
`time` or `date`, and no word such as `written`. Other texts and numbers without time units are not compared between subdomains.

**Rejected.** Comparing all files while opening: that takes one request for each file and variable, and changes the
request of every such download.

**Cost.** Those few bytes, in the read's own request.

**Test.** `test_unselected_label_separates_steps`.
