# A version that was sealed again invalidated the journals of its downloads

A tester, which is a model, found it. After `cep rm` and a seal with the same digest, a rerun resumed 0.26 of 4.0 MB, or called an intact output
modified.

**Cause.** Journal records name segments by ID. In a chain, the IDs depend on the order of the seals.

**Fix.** A rerun whose segments have other IDs converts the journal, matching segments by file name, extent and root. The conversion needs the stored
request. If that file is lost too, the records are not recognized.

**Tests.** `resealed_child_resends_durable_bytes.py`, `resealed_version_makes_intact_output_modified.py`,
`conversion_of_the_state_survives_a_crash_at_each_rename`.
