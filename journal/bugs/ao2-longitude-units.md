# AO2: a longitude in `decimal degrees` returned the complement of a slice

**Found by.** The model tester `clients`.

**Symptom.** `slice(340, 20)` returned the columns from 20 to 340.

**Cause.** Any units that the pattern of angles lacked made a longitude an ordinary coordinate.

**Fix.** Only meters and kilometers do that. With other unknown units, a slice is refused if it would wrap as an angle.
`decimal degrees` is an angle. No attempt failed.

**Cost.** A reversed slice of a longitude in units such as miles is refused.

**Tests.** `python/decimal_degrees_select_complement.py` and `test_longitudes_in_unknown_units_refuse_slices_that_would_wrap`.
