# Beyond 1,024 versions, a loss was absent from the metrics

**Found by.** The model tester `publishing`.

**Symptom.** The only file of the oldest version was deleted, and no series and no alert showed it.

**Cause.** The overview dropped versions before it counted their copies, and the metrics used that overview.

**Fix.** The overview has all versions. Only the reply to `cep status` and the page are limited, and they prefer
versions with unavailable bytes.

**Cost.** Each status counts the copies of every version, and the metrics have three series for each.

**Tests.** `loss_of_the_oldest_of_many_versions_is_counted_and_listed`, `metrics_omit_loss_beyond_1024_versions.py`.
