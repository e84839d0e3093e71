//! Hosts that are network namespaces, each with its own `/etc/hosts` and without DNS.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use super::{Invocation, Worker};

/// A network and mount namespace. It ends with its last process.
pub struct Host {
    /// Keeps the namespaces until it is dropped.
    _process: Worker,
    pid: String,
    directory: PathBuf,
    hosts_path: PathBuf,
}

impl Host {
    /// Returns whether this process may create hosts, and says so if not.
    pub fn is_supported() -> bool {
        let probe = Command::new("unshare")
            .args(["--net", "--mount", "true"])
            .output();
        let is_supported = probe.is_ok_and(|output| output.status.success());
        if !is_supported {
            eprintln!("skipped: creating a network namespace requires unshare and root");
        }
        is_supported
    }

    /// Creates a host with only a loopback interface, whose commands run in `directory`.
    pub fn create(directory: &Path, name: &str) -> Self {
        let hosts_path = directory.join(format!("{name}.hosts"));
        fs::write(&hosts_path, "").unwrap();
        let script = format!(
            "echo 'hosts: files' > {name}.nsswitch && echo 'multi on' > {name}.conf
             mount --bind {name}.hosts /etc/hosts
             mount --bind {name}.nsswitch /etc/nsswitch.conf
             mount --bind {name}.conf /etc/host.conf
             ip link set lo up && echo $$ && exec cat"
        );
        let mut command = Command::new("unshare");
        command
            .args(["--net", "--mount", "sh", "-ec", &script])
            .current_dir(directory);
        let mut process = Invocation::new(command).spawn();
        Self {
            pid: process.wait_for_line(|_| true),
            _process: process,
            directory: directory.to_owned(),
            hosts_path,
        }
    }

    /// Replaces the content of `/etc/hosts`.
    pub fn set_hosts_file(&self, content: &str) {
        fs::write(&self.hosts_path, content).unwrap();
    }

    /// Adds the link `interface` to `other`, with the addresses 10.N.0.X and fd00:N::X. N is
    /// `network_index`, and X is 1 on this host and 2 on `other`.
    pub fn add_link(&self, other: &Self, interface: &str, network_index: u8) {
        let pid = &other.pid;
        self.run_ip(&format!(
            "link add {interface} type veth peer name {interface} netns {pid}"
        ));
        for (host, index) in [(self, 1), (other, 2)] {
            host.run_ip(&format!(
                "address add 10.{network_index}.0.{index}/24 dev {interface}"
            ));
            host.run_ip(&format!(
                "address add fd00:{network_index}::{index}/64 dev {interface} nodad"
            ));
            host.run_ip(&format!("link set {interface} up"));
        }
    }

    /// Runs `ip` with the whitespace-separated `arguments`.
    #[track_caller]
    pub fn run_ip(&self, arguments: &str) {
        self.build_invocation("ip", arguments).expect_success();
    }

    /// Returns an invocation of `cep` with the whitespace-separated `arguments`.
    pub fn cep(&self, arguments: &str) -> Invocation {
        self.build_invocation(env!("CARGO_BIN_EXE_cep"), arguments)
    }

    fn build_invocation(&self, program: &str, arguments: &str) -> Invocation {
        let mut command = Command::new("nsenter");
        command.args(["--target", &self.pid, "--net", "--mount"]);
        // nsenter's own option would open the directory in the outer mount namespace.
        command.args(["env", "--chdir"]).arg(&self.directory);
        command.arg(program).args(arguments.split_whitespace());
        Invocation::new(command)
    }
}
