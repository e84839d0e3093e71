//! The indexes and addresses of simulated hosts and peers.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

/// The index of one incarnation of a holder, worker or stage.
pub(super) type PeerIndex = usize;

/// The index of a machine: the workload's holders, and then its workers.
pub type HostIndex = usize;

/// Returns the address of the range server of `host`.
pub(super) fn get_address(host: HostIndex) -> SocketAddr {
    let address = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + host as u32);
    (address, 7000).into()
}

/// Returns the host whose range server has `address`.
pub fn find_host(address: SocketAddr) -> HostIndex {
    let IpAddr::V4(address) = address.ip() else {
        unreachable!("no host has the address {address}")
    };
    (address.to_bits() - FIRST_ADDRESS.to_bits()) as HostIndex
}
