# 179: an empty node at a lost holder's address renewed that holder's lease

**Found by:** A model tester (`record`).

**Symptom.** While new requests kept arriving, none confirmed the loss.

**Cause.** A completed TLS handshake counted as a reply of the expected node, and each new process told the replicas so. An eviction counted in the same way.

**Fix.** A connection renews a lease only once its source has answered a request, which names the node. A handshake or an eviction before that still counts against suspicion, as slow links need.

**Tests.** `reports/replacement_node_renews_lease_of_lost_node.py`, `unidentified_replies_renew_no_lease`.
