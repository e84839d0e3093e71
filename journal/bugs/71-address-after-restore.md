# Nodes ignored a replica's new address after a restore

**Found by.** The model tester `scheduler`.

**Symptom.** A node stayed dead once the moved replica led.

**Cause.** Clients kept only the announcement of the highest term, and a restore lowers the term.

**Fix.** They keep each replica's latest announcement, and try all distinct addresses in the order of their terms.

**Tests.** `address_of_a_lower_term_is_tried_too`, `nodes_ignore_new_address_after_restore.py`.
