# ACC7: the adoption of lost lists stopped after a brief loss of the quorum

**Found by** a tester, which is a model, in the fix of [126](126-new-node-served-removed-reader.md).

**How it showed.** Both followers were paused for 4 s while the leader adopted 100 lists. It adopted 2, and a new node then served an excluded reader.

**Cause.** The adoption ended at its first failed proposal, and left the rest to the next leader. But the same leader resumed in the same term, and a peer offers its grants once in a term.

**Fix.** The leader repeats the proposal for as long as its term lasts.

**Test.** `credentials/adoption_stops_after_brief_loss_of_quorum.py`.
