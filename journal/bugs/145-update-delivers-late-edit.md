# An update delivered a late edit of a linked file with status 0

A tester, which is a model, found it. The edit came between the last check and the exchange.

**Cause.** The user can reach a linked file through the earlier output, and nothing looked at it after the final check.

**Fix.** The fingerprint of the linked files is read before the final check and after the exchange. If it differs, they are hashed, and a wrong byte
gives status 2. The edit stays in the output, since moving the file away would leave an incomplete version. The usual remedy then applies.

**Tests.** `update_delivers_late_edit_of_linked_file.py`.
