# A new leader could forget a running node

**Found by.** A model, by reading.

**Cause.** `forget-node` lists the nodes, which waits until they have had time to attach, and then removes one. After an election
between the two calls, the removal took every node that had not attached yet for dead.

**Fix.** The removal waits like the listing. No attempt failed, and there is no cost.

**Test.** `new_leader_does_not_forget_a_node_that_is_about_to_attach`.
