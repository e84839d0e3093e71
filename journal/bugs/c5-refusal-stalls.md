# C5: a refused registration stalled as `no_leader`

**Found by.** The model tester `core`.

**How it showed.** With 100,000 active requests, `cep get` waited for its stall timeout and never named the limit.

**Cause.** The session repeated the call and discarded the reason.

**Fix.** After 20 s of refusals by one leader, a request that was never acknowledged exits with 4 and that reason. The
script's request ends after 22.1 s.

**Test.** `core/refused_registration_stalls_as_no_leader.py`.
