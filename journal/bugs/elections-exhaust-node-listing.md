# `cep drain --cancel` exited with 4 after elections

**Found by.** A single run on an overloaded machine. A loop of that command, with one dead node and a leader that was killed or paused every few seconds,
reproduced it in 6 of 1,106 commands.

**Cause.** For its first 6 s, a leader refused to list the nodes unless all had attached. The client charges a refusal to its 20 s for finding a leader, so
three elections sufficed. That affected each command that names a node. I cannot tell whether the single run had this cause.

**Fix.** The leader holds the call for that time. A call that a live leader executes has no timeout. No attempt failed.

**Test.** `elections_exhaust_node_listing.py`.
