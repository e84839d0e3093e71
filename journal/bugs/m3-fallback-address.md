# A node kept a fallback address (M3), or took a changed one for a translated one (M4)

**Found by.** The model tester `check-nodes`, in the second fix of [T5](t5-node-keeps-former-address.md).

**Symptom.** With `--advertise` and an interface, the node was alive, and readers exited with 3.

**Cause.** M3: while the interface lacked its IPv4 address for 6 s, the node switched to IPv6 for good. M4: an address
that was lost before the first leader looked like one behind a translation.

**Fix.** The flag for translation is gone. A replacement must be an address of this host, and that of a configured
address must have its family.

**Cost.** A node with a translated host name looks it up every 2 s.

**Tests.** `nodes/node_keeps_fallback_address.py`, `nodes/address_change_before_leader_is_ignored.py`.

The model tester `check-repairs` broke that fix (G1): a translated name resolved to the private address for 6 s, and the
node kept it. A node that has left its configured address now goes on resolving it, and returns to it.
`nodes/translated_name_keeps_private_address.py` shows it.

The model tester `check-last` showed that readers still failed during those seconds (Y1). The flag for translation is
back, but is now set at the node's start, before any wait. A translated name is no longer looked up again.
`nodes/lookup_fallback_ends_download.py` shows it.
