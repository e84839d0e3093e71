# ACC8: an election logged an adoption although nothing was restored

**Found by** a tester, which is a model, in the fix of [126](126-new-node-served-removed-reader.md).

**How it showed.** The leader was killed just after `cep dataset set`, with an agent connected. In 2 of 3 runs of many elections, `cep log` then had an `adopt` entry. The rules stayed right.

**Cause.** By the code, the new leader compared the agent's offer with its state before it had applied that change.

**Fix.** A leader serves before it has applied its log, so it now passes one read barrier in each term before it sends any whole table, and another before it takes an offer for later.

**Test.** None in the project: the tester's script needs up to 150 s of elections, and shows the bug only in some runs.
