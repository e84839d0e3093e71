# A stream delivered every byte and exited with 4

**Found by:** A model tester (`record`), after K7.

**Symptom.** Status 4 after a complete stream.

**Cause.** Direct pulls fed the consumer before the acknowledgement, whose timeout then failed the request.

**Fix.** The reader gets its first byte after the acknowledgement. The script now ends with status 4 and no byte.

**Cost.** No byte of a stream precedes its acknowledgement.

**Tests.** `record/complete_stream_without_acknowledgement.py`.
