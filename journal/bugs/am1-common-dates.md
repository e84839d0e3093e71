# AM1: ranks with different steps were mixed unless a pattern recognized their labels

**Found by.** The model tester `check-last`.

**Symptom.** Beside a counter that agrees, February and March were mixed if their dates had one of eight forms. So were step
numbers that no two ranks share, step numbers beside a counter, and steps in a scalar or an attribute.

**Cause.** A difference between subdomains was accepted unless its values looked like a date or a step. Each gap in that
classification therefore returned wrong data.

**Fix.** `_labels.py` refuses every difference, with two exceptions: a few names of processes, and files whose model time agrees and
is distinct at each index. A model time needs both a conventional name and the form of a timestamp, and must be in the files that differ.
A gap in these patterns now causes an error. Auxiliary coordinates can be the model time, and scalars of files that have
`concat_dim` are compared too, as are vectors such as a date's components. Longer ones, such as profiles, would cost too many bytes.

**Attributes (partly open).** The same rule would refuse NEMO's `uuid` and every attribute that describes a subdomain. An attribute is
therefore compared only if it changes with each file, subdomains have a value in common, and its name does not suggest the wall clock.

**Rejected.** A broader pattern of dates, which leaves the numbers. Refusing every difference, which brings back U2, I2 and AJ2.

**Cost.** Complete ranks without a model time need `drop_variables` for each diagnostic, now also for a local maximum or a constant (AE6).
The message lists them. A model time is trusted like a coordinate, so beside it a different step number passes.
Stored plans of downloads are checked again. Only the model time is read at unselected indexes.

**Tests.** `python/common_dates_are_not_compared.py` and `python/tests/test_labels.py`, where
`test_attributes_without_a_common_value_are_compared` is expected to fail.
