# When a replica starts to count

A refused replica of a child kept its earlier layers (bug 111). The rule is wider: no refused or interrupted publication may leave anything that counts,
because its owner may delete the files.

| Option | Result |
|---|---|
| Verify all layers, then bind all | Fixes the refusal. A publisher that is interrupted, or loses its leader, after the node's last look at its marker still fails while its replica counts. That interval includes a log entry and any election |
| Bind at once, and undo after a failure | A binding displaces earlier ones, and the catalog has no command that takes a published copy back. A drain could count it in between |
| Let the node win a race for the staged file, and the publisher report success if it loses | A crash of the node after its win would give status 0 without a replica |
| Store the verified replica outside the layers, and let the marker decide | Chosen. The marker already decides for open versions |

The node writes one index for all layers, so a crash leaves all or none. The publisher confirms, and then repeats its call, which binds the replica and
logs it. If that call never arrives, the node binds it by itself. It [always records it](bugs/111-unrecorded-replica.md) too, since the call may end before the log entry. So after the confirmation nothing can fail the command, not even a signal; it only warns.

The cost is a second call, and one more index with its sync. The second call has a flag, because a plain repetition would open a new version if the name
had been removed in between.
