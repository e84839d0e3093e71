# The names that counted as a model time were both too many and too few

**Found by.** The model tester `check-final`. The second half is from a review of the fix.

**Symptom.** Without a coordinate of `concat_dim`, an unselected text such as `elapsed_time` that differs between ranks
raised `ValueError`. A step number without time units was not compared, so ranks with different gaps were mixed.

**Cause.** The fix of Y2 matched substrings of names, and only for texts.

**Fix.** `_labels.py` uses only values. A variable may be a step if it changes and, for a number, if the ranks have values
in common. Ranks must agree on it, unless other variables agree and tell all indexes apart. Only a date excuses a date.

**Failed attempts.** Comparing all texts (U2), a list of names (Y2) and a pattern of names. Refusing any value that two ranks
share was rejected on paper: wall clocks, a limit such as no sea ice, and 6,000 ranks of `float32` all have some. Letting any variable
confirm two indexes failed seed 42 of the property test, where the year told two different pairs of months apart.

**Cost.** Of 1,500 seeds, none mixed steps. 38 complete ones were refused, each with two steps, no date, and a diagnostic such as a wall clock.
Their values have the form of seed 42, so the test now gives such diagnostics only to three or more steps.
The variables with one value per step are now read from each selected file, and from all files of the selected subdomains if they differ.
With 11 of them in each of 180 NetCDF-4 files, one read took 6.7 s of CPU time instead of 0.9 s, after about 5 s for opening them.
A first version raised `TypeError` for a variable-length type, which a review found.

**What no rule can tell.** Step numbers that no two ranks share look like a diagnostic. A step number that disagrees beside a counter that
agrees looks like a wall clock beside a step number. Both are accepted. Attributes are not compared: most files have the wall clock in one, and `drop_variables`
could not exclude it. All three have a test that is expected to fail.

[AM1](am1-common-dates.md) has replaced this rule.

**Tests.** `python/tests/test_labels.py`, `python/texts_of_ranks_match_time_pattern.py` and `python/numeric_steps_are_not_compared.py`.
