# The random number generator at startup

## Problem

aws-lc seeds its generator from CPU jitter on first use. That costs about 50 ms of CPU per process,
where a whole 1 kB `cep get` should take 20 ms. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` at build time turns
it off, but `cargo install --git`, an installation from a package and `pip install` do not read the
repository's `.cargo/config.toml`. Users would get a slower program than the one we measure.

## Options

| Option | Result |
|---|---|
| Document the variable | The default installation stays slow |
| Set it from a build script | A build script cannot affect the build of its own dependencies |
| A Cargo feature or a runtime switch of aws-lc | aws-lc-sys 0.48 has neither |
| Use `ring` | Not built. It has no such cost, but replaces the cipher on the data path for the sake of startup |
| **Give rustls its random bytes and X25519 keys from `getrandom`** | About 60 lines, in `cep-transport/src/entropy.rs`. The arithmetic stays in aws-lc |

Replacing only rustls's `secure_random` is not enough, because aws-lc draws the ephemeral X25519 key
itself. Ed25519 signatures need no randomness, and session tickets are off.

## Result

An executable installed from packages, without the variable, on a 32-core virtual machine under
unrelated load (medians of 50 runs):

| Command | CPU | Wall |
|---|---|---|
| `cep init`, which still uses aws-lc's generator | 51.3 ms | 56.5 ms |
| `cep get` of 1 kB | 9.5 ms | 17.0 ms |

The variable stays in `.cargo/config.toml`, where it now only speeds up `cep init` and the tests.
