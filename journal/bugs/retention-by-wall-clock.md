# A leader whose clock was ahead dropped all ended requests

**Found by.** A model tester, once.

**Symptom.** With the clock 25 h ahead, `cep requests` listed no ended request.

**Cause.** The retention compared wall clocks.

**Fix.** Each command has the leader's term and monotonic serving time, and the table sums those.

**Cost.** Time without a leader, and after a leader's last command, does not count, so records can stay longer.

**Tests.** `retention_counts_the_serving_time_of_leaders_and_no_wall_clock`.
