//! Merkle tree, proof encoder and verifier.
