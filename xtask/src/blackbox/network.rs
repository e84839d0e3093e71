//! Hosts in anonymous network namespaces, with partitions, slow links and byte counters. Requires root.
//!
//! Each host has one veth link to a router namespace, which has no link to the machine's network.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::{self, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};
use serde::{Deserialize, Serialize};

/// Addresses are from the RFC 2544 benchmark range.
const GATEWAY_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const LINK_OPTIONS: &str = "mtu 9000 numtxqueues 1 numrxqueues 1";
/// The priority of the kernel's main routing table. Partition rules must precede it.
const MAIN_RULE_PRIORITY: u32 = 32_766;

/// Each flight of a TLS handshake fits into a frame of this size, but a full segment does not.
const SMALL_FRAME_BYTES: u64 = 4_000;

/// One direction of a host's link.
#[derive(Clone, Copy)]
pub enum Direction {
    Inbound,
    Outbound,
}

/// Ethernet frame bytes, including headers and retransmissions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
}

/// A network identity under which processes run.
#[derive(Clone)]
pub struct Host {
    pub name: String,
    pub address: Ipv4Addr,
    namespace: Option<Arc<File>>,
    /// Whether the interface carries the traffic of only one request at a time.
    has_own_counters: bool,
}

impl Host {
    /// Returns a host that shares the network of this process.
    pub fn without_namespace(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            address: Ipv4Addr::LOCALHOST,
            namespace: None,
            has_own_counters: false,
        }
    }

    fn with_namespace(name: &str, address: Ipv4Addr) -> anyhow::Result<Self> {
        let namespace = run_in_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET).context("creating a network namespace")?;
            Ok(File::open("/proc/thread-self/ns/net")?)
        })?;
        Ok(Self {
            name: name.to_owned(),
            address,
            namespace: Some(Arc::new(namespace)),
            has_own_counters: true,
        })
    }

    /// Returns this host for concurrent requests, to none of which its counters belong.
    pub fn into_shared(self) -> Self {
        Self {
            has_own_counters: false,
            ..self
        }
    }

    /// Returns whether it runs one request at a time, in a namespace of its own.
    pub fn is_exclusive(&self) -> bool {
        self.has_own_counters
    }

    /// Returns this host under another `name`, for the records of one of its processes.
    pub fn with_name(&self, name: String) -> Self {
        Self {
            name,
            ..self.clone()
        }
    }

    /// Calls `action` in this host's network namespace, which processes that it starts inherit.
    pub fn enter<T: Send>(
        &self,
        action: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        let Some(namespace) = &self.namespace else {
            return action();
        };
        run_in_thread(|| {
            setns(namespace, CloneFlags::CLONE_NEWNET)?;
            action()
        })
    }

    /// Returns the counters of the host's interface, if it has its own.
    pub fn read_traffic(&self) -> anyhow::Result<Option<Traffic>> {
        if !self.has_own_counters {
            return Ok(None);
        }
        let table = self.enter(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let (_, row) = table
            .split_once("eth0:")
            .context("interface eth0 is missing")?;
        let columns: Vec<&str> = row.split_whitespace().collect();
        Ok(Some(Traffic {
            received_bytes: columns[0].parse()?,
            sent_bytes: columns[8].parse()?,
        }))
    }

    /// Returns the traffic since [`Self::read_traffic`] has returned `initial`.
    pub fn read_traffic_since(&self, initial: Option<Traffic>) -> anyhow::Result<Option<Traffic>> {
        let Some(initial) = initial else {
            return Ok(None);
        };
        Ok(self.read_traffic()?.map(|current| Traffic {
            received_bytes: current.received_bytes - initial.received_bytes,
            sent_bytes: current.sent_bytes - initial.sent_bytes,
        }))
    }

    /// Returns whether the process `process_id` has a TCP socket, in any state, to this host.
    pub fn has_connection_from(&self, process_id: u32) -> io::Result<bool> {
        let table = fs::read_to_string(format!("/proc/{process_id}/net/tcp"))?;
        let address = format!("{:08X}:", u32::from_ne_bytes(self.address.octets()));
        // The table has the sockets of all processes in the namespace.
        let sockets: Vec<PathBuf> = table
            .lines()
            .map(|row| row.split_whitespace().collect::<Vec<_>>())
            .filter(|columns| columns[2].starts_with(&address))
            .map(|columns| format!("socket:[{}]", columns[9]).into())
            .collect();
        let descriptors = fs::read_dir(format!("/proc/{process_id}/fd"))?;
        let mut targets = descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        Ok(targets.any(|target| sockets.contains(&target)))
    }

    fn run_ip_commands(&self, lines: &str) -> anyhow::Result<()> {
        self.run_batch("ip", lines)
    }

    /// Runs `lines` with `program`, which is `ip` or `tc`.
    fn run_batch(&self, program: &str, lines: &str) -> anyhow::Result<()> {
        self.enter(|| {
            let mut command = Command::new(program);
            command.args(["-batch", "-"]).stdin(Stdio::piped());
            let mut child = command
                .spawn()
                .with_context(|| format!("running `{program}`; install iproute2"))?;
            child
                .stdin
                .take()
                .context("no pipe to the standard input")?
                .write_all(lines.as_bytes())?;
            ensure!(child.wait()?.success(), "`{program}` failed on {lines:?}");
            Ok(())
        })
    }
}

fn run_in_thread<T: Send>(action: impl FnOnce() -> anyhow::Result<T> + Send) -> anyhow::Result<T> {
    thread::scope(|scope| {
        scope
            .spawn(action)
            .join()
            .expect("the namespace thread panicked")
    })
}

/// The router of a star of hosts.
pub struct Network {
    router: Host,
    host_count: AtomicU32,
    rule_count: AtomicU32,
}

impl Network {
    /// Creates a network without hosts.
    pub fn new() -> anyhow::Result<Self> {
        let router = Host::with_namespace("router", GATEWAY_ADDRESS)?;
        router.enter(|| Ok(fs::write("/proc/sys/net/ipv4/ip_forward", "1")?))?;
        router.run_ip_commands("link set lo up")?;
        Ok(Self {
            router,
            host_count: AtomicU32::new(0),
            rule_count: AtomicU32::new(0),
        })
    }

    /// Creates a host and links it to the router.
    pub fn add_host(&self, name: &str) -> anyhow::Result<Host> {
        let index = self.host_count.fetch_add(1, Ordering::Relaxed) + 1;
        let address = Ipv4Addr::from_bits(GATEWAY_ADDRESS.to_bits() + index);
        let host = Host::with_namespace(name, address)?;
        let descriptor = host
            .namespace
            .as_ref()
            .context("host has no namespace")?
            .as_raw_fd();
        // Each link has the gateway's address, since a namespace can inherit `arp_ignore=1`.
        self.router.run_ip_commands(&format!(
            "link add name v{index} up {LINK_OPTIONS} type veth \
             peer name eth0 {LINK_OPTIONS} netns /proc/{}/fd/{descriptor}\n\
             address add {GATEWAY_ADDRESS}/32 dev v{index}\n\
             route add {address}/32 dev v{index}",
            process::id()
        ))?;
        host.run_ip_commands(&format!(
            "link set lo up\nlink set eth0 up\naddress add {address}/32 dev eth0\n\
             route add default via {GATEWAY_ADDRESS} dev eth0 onlink"
        ))?;
        Ok(host)
    }

    /// Silently drops the packets from `source` to `destination` until the result is dropped.
    /// `None` stands for every host.
    pub fn drop_packets(
        &self,
        source: Option<&Host>,
        destination: Option<&Host>,
    ) -> anyhow::Result<DropRule> {
        let format_address =
            |host: Option<&Host>| host.map_or("all".into(), |host| host.address.to_string());
        let priority =
            self.rule_count.fetch_add(1, Ordering::Relaxed) % (MAIN_RULE_PRIORITY - 1) + 1;
        let (source, destination) = (format_address(source), format_address(destination));
        self.router.run_ip_commands(&format!(
            "rule add pref {priority} from {source} to {destination} blackhole"
        ))?;
        Ok(DropRule {
            router: self.router.clone(),
            priority,
        })
    }

    /// Drops the packets between `host` and `peer` (`None`: every host) in both directions.
    pub fn partition_host(
        &self,
        host: &Host,
        peer: Option<&Host>,
    ) -> anyhow::Result<[DropRule; 2]> {
        Ok([
            self.drop_packets(Some(host), peer)?,
            self.drop_packets(peer, Some(host))?,
        ])
    }

    /// Limits one direction of the link of `host`, with a queue of 200 ms, until the result is dropped.
    pub fn limit_rate(
        &self,
        host: &Host,
        direction: Direction,
        bytes_per_s: u64,
    ) -> anyhow::Result<LinkLimit> {
        self.add_token_bucket(host, direction, &format!("rate {bytes_per_s}bps burst 16k"))
    }

    /// Silently drops the large frames that are sent to `host`, until the result is dropped.
    pub fn drop_large_packets(&self, host: &Host) -> anyhow::Result<LinkLimit> {
        // A token bucket drops every frame that exceeds its burst size.
        let parameters = format!("rate 100mbit burst {SMALL_FRAME_BYTES}");
        self.add_token_bucket(host, Direction::Inbound, &parameters)
    }

    fn add_token_bucket(
        &self,
        host: &Host,
        direction: Direction,
        parameters: &str,
    ) -> anyhow::Result<LinkLimit> {
        let index = host.address.to_bits() - GATEWAY_ADDRESS.to_bits();
        let (sender, device) = match direction {
            Direction::Inbound => (self.router.clone(), format!("v{index}")),
            Direction::Outbound => (host.clone(), "eth0".to_owned()),
        };
        let command = format!("qdisc add dev {device} root tbf {parameters} latency 200ms");
        sender.run_batch("tc", &command)?;
        Ok(LinkLimit { sender, device })
    }
}

/// Removes its queueing discipline when dropped.
pub struct LinkLimit {
    sender: Host,
    device: String,
}

impl Drop for LinkLimit {
    fn drop(&mut self) {
        let command = format!("qdisc del dev {} root", self.device);
        if let Err(error) = self.sender.run_batch("tc", &command) {
            eprintln!("cannot end the limit of a link: {error:#}");
        }
    }
}

/// Removes its routing rule when dropped.
pub struct DropRule {
    router: Host,
    priority: u32,
}

impl Drop for DropRule {
    fn drop(&mut self) {
        if let Err(error) = self
            .router
            .run_ip_commands(&format!("rule del pref {}", self.priority))
        {
            eprintln!("cannot end a partition: {error:#}");
        }
    }
}
