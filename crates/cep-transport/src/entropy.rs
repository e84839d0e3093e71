//! Takes the random bytes of a TLS handshake from the kernel instead of from aws-lc.
//!
//! aws-lc seeds its generator from CPU jitter on first use, which costs about 60 ms in every
//! process. Only a build-time environment variable disables that, and `cargo install` and
//! `pip install` do not read this repository's Cargo configuration. Ed25519 signatures are
//! deterministic, so with these two replacements a handshake never uses that generator.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use zeroize::Zeroizing;

/// The kernel's random number generator.
#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).map_err(|_| GetRandomFailed)
    }
}

/// The X25519 of aws-lc, with ephemeral keys from [`KernelRandom`].
#[derive(Debug)]
pub(crate) struct KernelSeededX25519;

impl SupportedKxGroup for KernelSeededX25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut secret = Zeroizing::new([0; 32]);
        KernelRandom.fill(secret.as_mut())?;
        let private_key = PrivateKey::from_private_key(&X25519, secret.as_ref())
            .map_err(|error| Error::General(error.to_string()))?;
        let public_key = private_key
            .compute_public_key()
            .map_err(|error| Error::General(error.to_string()))?;
        Ok(Box::new(KeyExchange {
            private_key,
            public_key,
        }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        agreement::agree(
            &self.private_key,
            UnparsedPublicKey::new(&X25519, peer_key),
            PeerMisbehaved::InvalidKeyShare.into(),
            |secret| Ok(SharedSecret::from(secret)),
        )
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_exchange_agrees_with_the_one_in_rustls() {
        let ours = KernelSeededX25519.start().unwrap();
        let reference = rustls::crypto::aws_lc_rs::kx_group::X25519;
        let theirs = reference.start_and_complete(ours.pub_key()).unwrap();
        let secret = ours.complete(&theirs.pub_key).unwrap();
        assert_eq!(secret.secret_bytes(), theirs.secret.secret_bytes());
    }

    #[test]
    fn keys_are_fresh_and_degenerate_shares_are_rejected() {
        let [first, second] = [(); 2].map(|()| KernelSeededX25519.start().unwrap());
        assert_ne!(first.pub_key(), second.pub_key());
        assert!(first.complete(&[0; 32]).is_err());
        assert!(second.complete(&[9; 31]).is_err());
    }
}
