# `cep credential issue --overwrite` replaced the authority's key

**Found by.** A model, as a lead.

**Symptom.** With `--output authority.key`, the command destroyed the key and exited with 0.

**Cause.** `--overwrite` replaced any file.

**Fix.** An output that starts like a PEM file is refused with status 2. That covers copies of the key, and links to it.

**Cost.** None.

**Test.** `issue_does_not_overwrite_the_authority_key_or_its_copy`.
