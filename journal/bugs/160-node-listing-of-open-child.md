# `cep ls --node` omitted the bytes that only an open child inherits

**Found by.** The model tester `storage`.

**Symptom.** The listing of the only holder was empty between the removal of the parent and the seal.

**Cause.** An open version was listed only for nodes with parts of it.

**Fix.** It is also listed with what the node holds of its parent.

**Tests.** `node_listing_omits_bytes_of_open_child.py`.
