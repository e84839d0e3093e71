# Bug 80: `0E+00` was refused as possibly rounded

**Found by.** The model tester `public`, with `tests/faults/public/selection_rejects_zero_exponent.py`.

**Cause.** `expand_exponent` required a decimal mark.

**Fix.** A mantissa without one has an empty fraction. `1E+03` is still refused. No attempt failed, and there is no
cost.

**Test.** `mantissa_needs_no_point` in `cep-layout`.
