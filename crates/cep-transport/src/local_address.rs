//! The addresses of this host: the one that a user names, and the one that other hosts can reach.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use futures_util::future::join_all;
use if_addrs::{Interface, get_if_addrs};
use ipnet::IpNet;
use tokio::time::timeout;

use crate::SchedulerAddress;
use crate::listener::get_wildcard_address;
use crate::lookup::resolve_address;

/// The longest wait for the addresses of a scheduler, whose route is only a hint.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// A text does not name an address of this host.
#[derive(Debug, thiserror::Error)]
pub enum AddressError {
    #[error("expected an IP address, host name, interface or subnet, and optionally :PORT")]
    Syntax,
    /// It may resolve later, for example when the network is up.
    #[error("{0}")]
    Unresolved(String),
}

/// Returns the address for `HOST[:PORT]`, with port 0 if there is none. Blocks.
///
/// `HOST` is an IP address, a subnet such as `10.1.0.0/16`, an interface or a host name. Of several
/// addresses, IPv4 is preferred.
pub fn resolve_local_address(text: &str) -> Result<SocketAddr, AddressError> {
    if let Ok(address) = text.parse() {
        return Ok(address);
    }
    if let Ok(ip) = text.parse() {
        return Ok(SocketAddr::new(ip, 0));
    }
    let (host, port) = split_port(text)?;
    let candidates = list_candidates(host)?;
    let usable = candidates.into_iter().filter(|&ip| !requires_scope(ip));
    let ip = usable
        .min_by_key(|ip| (ip.is_loopback(), ip.is_ipv6()))
        .ok_or_else(|| AddressError::Unresolved(format!("this host has no address in {host}")))?;
    Ok(SocketAddr::new(ip, port))
}

/// Returns whether `ip` is any of the addresses of the interface, subnet or host name in `text`. Blocks.
pub fn resolves_to(text: &str, ip: IpAddr) -> bool {
    let candidates = split_port(text).and_then(|(host, _)| list_candidates(host));
    candidates.is_ok_and(|candidates| candidates.contains(&ip))
}

/// Returns whether the host of `HOST[:PORT]` is an IP address.
pub fn is_ip_text(text: &str) -> bool {
    text.parse::<SocketAddr>().is_ok() || text.parse::<IpAddr>().is_ok()
}

fn split_port(text: &str) -> Result<(&str, u16), AddressError> {
    Ok(match text.rsplit_once(':') {
        Some((host, port)) if text.parse::<IpNet>().is_err() => {
            (host, port.parse().map_err(|_| AddressError::Syntax)?)
        }
        _ => (text, 0),
    })
}

/// Like [`resolve_local_address`], for a server that other hosts connect to.
///
/// Debian resolves a host's own name to 127.0.1.1. Such a name yields the unspecified address.
pub fn resolve_server_address(text: &str) -> Result<SocketAddr, AddressError> {
    let address = resolve_local_address(text)?;
    if address.ip().is_loopback() && !is_loopback_text(text) {
        return Ok((Ipv6Addr::UNSPECIFIED, address.port()).into());
    }
    Ok(address)
}

/// Returns whether `HOST[:PORT]` names the loopback interface on every host.
pub fn is_loopback_text(text: &str) -> bool {
    let is_loopback_host = |host: &str| {
        let ip = host
            .split('/')
            .next()
            .unwrap_or(host)
            .trim_matches(['[', ']']);
        matches!(host, "localhost" | "ip6-localhost" | "lo")
            || ip.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    let host = text.rsplit_once(':').map(|(host, _)| host);
    is_loopback_host(text) || host.is_some_and(is_loopback_host)
}

fn list_candidates(host: &str) -> Result<Vec<IpAddr>, AddressError> {
    // Without the list of interfaces, as in some sandboxes, a host name still resolves.
    let interfaces = get_if_addrs().unwrap_or_default();
    if let Ok(subnet) = host.parse::<IpNet>() {
        let addresses = interfaces.iter().map(Interface::ip);
        return Ok(addresses.filter(|ip| subnet.contains(ip)).collect());
    }
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let is_numeric = host.bytes().all(|byte| b"0123456789.".contains(&byte));
    if is_numeric || host.len() > 255 || !host.bytes().all(is_name_byte) {
        return Err(AddressError::Syntax);
    }
    let named = interfaces.iter().filter(|interface| interface.name == host);
    let addresses: Vec<_> = named.map(Interface::ip).collect();
    if !addresses.is_empty() {
        return Ok(addresses);
    }
    let resolved = (host, 0).to_socket_addrs().map_err(|error| {
        AddressError::Unresolved(format!(
            "{host} is neither an interface with an address nor a known host name ({error})"
        ))
    })?;
    Ok(resolved.map(|address| address.ip()).collect())
}

/// Returns the address of this host that the other members of a cluster are most likely to reach.
///
/// That is `connection_ip`, the local address of a connection to one of `schedulers`, unless it
/// means something else on another host, or is IPv6 while `requires_ipv4` is set. The alternatives
/// are the source of a route to a scheduler, then the interface of the default route, then any.
pub async fn find_reachable_ip(
    connection_ip: IpAddr,
    schedulers: &[SchedulerAddress],
    requires_ipv4: bool,
) -> Option<IpAddr> {
    let has_family = |ip: &IpAddr| ip.is_ipv4() || !requires_ipv4;
    let is_reachable = |ip: &IpAddr| has_family(ip) && !ip.is_loopback() && !requires_scope(*ip);
    let connection_ip = connection_ip.to_canonical();
    if is_reachable(&connection_ip) {
        return Some(connection_ip);
    }
    // Suffices if the whole cluster is on this host.
    let loopback_ip = connection_ip.is_loopback().then(|| {
        let ip = Some(connection_ip).filter(has_family);
        ip.unwrap_or(Ipv4Addr::LOCALHOST.into())
    });
    let addresses = || schedulers.iter().map(|scheduler| &scheduler.address);
    if addresses().all(|address| is_loopback_text(address)) {
        return loopback_ip;
    }
    let lookups =
        addresses().map(|address| timeout(LOOKUP_TIMEOUT, resolve_address(address.clone())));
    let destinations = join_all(lookups).await.into_iter().flatten().flatten();
    let route_sources = destinations.flatten().flat_map(find_route_source);
    let select = |ips: Vec<IpAddr>| {
        ips.into_iter()
            .filter(is_reachable)
            .min_by_key(IpAddr::is_ipv6)
    };
    select(route_sources.collect())
        .or_else(|| select(list_interface_ips()))
        .or(loopback_ip)
}

/// Returns whether `ip` is meaningless without the index of one of this host's interfaces.
fn requires_scope(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}

/// Returns the source address of the route to `destination`. It sends no packet.
fn find_route_source(destination: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((get_wildcard_address(destination).ip(), 0))?;
    socket.connect(destination)?;
    Ok(socket.local_addr()?.ip())
}

/// Returns this host's addresses: those of the default route first, those without a carrier last.
fn list_interface_ips() -> Vec<IpAddr> {
    let routes = std::fs::read_to_string("/proc/net/route").unwrap_or_default();
    // A line starts with the interface and the destination. The lowest metric comes first.
    let default_name = routes
        .lines()
        .filter_map(|line| line.split_once('\t'))
        .find_map(|(name, rest)| rest.starts_with("00000000\t").then_some(name));
    let mut interfaces = get_if_addrs().unwrap_or_default();
    interfaces.sort_by_key(|interface| {
        let has_default_route = Some(interface.name.as_str()) == default_name;
        (!has_default_route, !interface.is_oper_up())
    });
    interfaces.iter().map(Interface::ip).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_form_of_a_loopback_address_stays_loopback() {
        for (text, expected) in [
            ("::1", "[::1]:0"),
            ("[::1]:70", "[::1]:70"),
            ("127.0.0.2:70", "127.0.0.2:70"),
            ("localhost:70", "127.0.0.1:70"),
            ("127.0.0.0/8", "127.0.0.1:0"),
            ("127.0.0.0/8:70", "127.0.0.1:70"),
        ] {
            assert_eq!(resolve_server_address(text).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn malformed_address_is_a_syntax_error() {
        let long_name = "a".repeat(256);
        for text in [
            "",
            ":70",
            "70",
            "127.0.0.1:70000",
            "127.0.0",
            "127.0.0.0/33",
            "a b",
            &long_name,
        ] {
            let result = resolve_local_address(text);
            assert!(matches!(result, Err(AddressError::Syntax)), "{text}");
        }
    }
}
