# A holder with a new ID was reported while there was no leader

**Found by:** The chaos checker, in three runs.

**Symptom.** A node restarted at its address with a new ID, and published its bytes again. The schedulers then failed. Workers reported those bytes until a leader returned.

**Cause.** Since bug 50, a ping reply of another node was a failure, and a failing holder gets no direct pull. Only a leader could name the new ID.

**Fix.** Such a reply makes the next probe a pull, whose response counts for every holder with that address.

**Cost.** If the node at that address lacks the bytes, the reason is `missing`, not `unreachable`.

**Tests.** `holder_with_a_new_id_at_its_address_is_not_reported`. In `ping_reply_of_another_node_is_no_evidence`, the other node now lacks the bytes; it used to have them, and a report was expected all the same.
