# 160, 161: the status page and the metrics showed what was not true

**Found by** a tester (a model) in a browser, and by the check of the promises (the deposed leader).

| What showed | Cause | Fix |
|---|---|---|
| A lost version looked healthy on a follower | Only a banner said that the page cannot tell | Each version says so |
| A follower's search found no job or error | Those fields are not replicated | The page counts the requests that it could not search |
| No demand in a chain | The planner has the cells of the whole chain, and the map those of one layer | The slices are converted to the chain's cells. The demand was also shifted wherever a map omitted unused slices |
| A child's map and list omitted inherited losses | Both were built from its layer | Inherited bytes get one slice for each number of copies, and their lost ranges are listed |
| `cep_version_bytes` omitted inherited bytes | The same | It has them |
| A finished drain stayed at 33 to 83%, under an ID | The last report was up to 1 s old | A final report with the result, under the node's name |
| `2024@7` showed as `7@2024` | It followed a right-to-left name | Each name is in a `bdi` element |
| Repair's bar stood still | It counted whole batches, and knew no reason | It adds the running tasks, and the page names an impossible target |
| An unavailable request had no error | Only `failed` sent one | Both do |
| A deposed leader counted healthy nodes as dead | It trusted its own role | Without a read barrier, it knows as little as a new leader |

Listing inherited losses takes time in proportion to a child's files, so only the 8 latest damaged children of a chain get a list. A full map of a child
would take that time at every change of an announcement, which is why its inherited bytes are not in file order.

**Tests.** `cluster/status_content.rs`. `tests/promises` no longer exempts a deposed leader; its window is under a second, so it has no test of its own.
