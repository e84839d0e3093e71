//! Which addresses the processes listen on, advertise and connect to, on hosts with real routes.

use std::net::TcpListener;

use tempfile::TempDir;

use crate::harness::{Cluster, Host, Worker, assert_content, generate_bytes, wait_for, wait_until};

const SCHEDULER: &str = "--config cluster/scheduler.toml scheduler --name a --data scheduler";
const NODE: &str = "--config cluster/node.toml node --data node";
const PUBLISHER: &str = "--config cluster/publisher.toml";

/// A server for the scheduler `head:7000` and a node, at 10.1.0.1 and fd00:1::1, and a client.
struct Site {
    server: Host,
    client: Host,
    _scheduler: Worker,
    root: TempDir,
}

impl Site {
    /// Starts the scheduler. The arguments are the addresses of `head` on each host.
    fn start(server_view: &[&str], client_view: &[&str]) -> Option<Self> {
        Host::is_supported().then_some(())?;
        let root = TempDir::new().unwrap();
        let [server, client] = ["server", "client"].map(|name| Host::create(root.path(), name));
        server.add_link(&client, "eth0", 1);
        set_head_addresses(&server, server_view);
        set_head_addresses(&client, client_view);
        server
            .cep("init cluster --scheduler a=head:7000")
            .expect_success();
        Some(Self {
            _scheduler: server.cep(SCHEDULER).spawn(),
            server,
            client,
            root,
        })
    }

    /// Starts the node with `options`, and returns it with the IP address that it has advertised.
    fn start_node(&self, options: &str) -> (Worker, String) {
        let node = self.server.cep(&format!("{NODE} {options}")).spawn();
        let address: std::net::SocketAddr = wait_for("a live node", || {
            let status = self.server.cep(&format!("{PUBLISHER} status --json")).run();
            let node = &status.parse_last_line()["nodes"][0];
            (node["is_alive"] == true).then(|| node["address"].as_str().unwrap().parse().unwrap())
        });
        (node, address.ip().to_string())
    }

    /// Asserts that a node with `options` advertises `expected_ip`, and serves the client.
    #[track_caller]
    fn assert_remote_download(&self, options: &str, expected_ip: &str) {
        let (_node, ip) = self.start_node(options);
        assert_eq!(ip, expected_ip);
        let content = generate_bytes(1, 10_000);
        std::fs::write(self.root.path().join("a"), &content).unwrap();
        for command in ["publish ocean@v1 a --node node", "seal ocean@v1"] {
            self.server
                .cep(&format!("{PUBLISHER} {command}"))
                .expect_success();
        }
        let command = format!("{PUBLISHER} get ocean@v1 --output output");
        self.client.cep(&command).expect_success();
        assert_content(&self.root.path().join("output"), &content);
    }
}

fn set_head_addresses(host: &Host, addresses: &[&str]) {
    let lines = addresses.iter().map(|address| format!("{address} head\n"));
    host.set_hosts_file(&lines.collect::<String>());
}

#[test]
fn node_on_a_host_whose_name_is_loopback_advertises_its_default_route() {
    for options in [
        "",
        "--listen 0.0.0.0:7100",
        "--listen head:7100 --advertise head",
    ] {
        let Some(site) = Site::start(&["127.0.1.1"], &["10.2.0.1"]) else {
            return;
        };
        site.server.add_link(&site.client, "eth1", 2);
        site.server.run_ip("route add default via 10.2.0.2");
        site.assert_remote_download(options, "10.2.0.1");
    }
}

#[test]
fn node_with_a_dual_stack_scheduler_name_serves_a_client_without_ipv6() {
    let Some(site) = Site::start(&["fd00:1::1", "10.1.0.1"], &["10.1.0.1"]) else {
        return;
    };
    site.client.run_ip("-6 address flush dev eth0");
    site.assert_remote_download("", "10.1.0.1");
}

#[test]
fn node_advertises_a_family_that_it_listens_on() {
    for (options, expected_ip) in [("", "fd00:1::1"), ("--listen 0.0.0.0:7100", "10.1.0.1")] {
        let Some(site) = Site::start(&["fd00:1::1"], &["fd00:1::1"]) else {
            return;
        };
        site.assert_remote_download(options, expected_ip);
    }
}

#[test]
fn client_uses_the_second_address_of_a_name_whose_first_drops_packets() {
    let Some(site) = Site::start(&["10.1.0.1"], &["10.1.0.3", "fd00:1::1"]) else {
        return;
    };
    // No interface has this link-layer address.
    site.client
        .run_ip("neighbor add 10.1.0.3 lladdr 02:00:00:00:00:03 dev eth0");
    site.assert_remote_download("", "10.1.0.1");
}

#[test]
fn advertised_address_can_be_an_interface_or_a_subnet() {
    for (options, expected_ip) in [
        ("--advertise ib0", "10.2.0.1"),
        ("--advertise 10.2.0.0/16:7100", "10.2.0.1"),
        ("--advertise fd00:2::/64", "fd00:2::1"),
        ("--listen ib0:7100", "10.2.0.1"),
    ] {
        let Some(site) = Site::start(&["10.1.0.1"], &["10.1.0.1"]) else {
            return;
        };
        site.server.add_link(&site.client, "ib0", 2);
        site.assert_remote_download(options, expected_ip);
    }
}

#[test]
fn scheduler_serves_while_its_own_name_does_not_resolve() {
    let Some(site) = Site::start(&[], &["10.1.0.1"]) else {
        return;
    };
    site.client.cep(&format!("{PUBLISHER} ls")).expect_success();
}

#[test]
fn server_whose_address_is_absent_exits_with_a_status_that_permits_a_restart() {
    let Some(site) = Site::start(&["10.1.0.1"], &[]) else {
        return;
    };
    for (command, status, fragment) in [
        (
            format!("{NODE} --advertise ib0"),
            4,
            "ib0 is neither an interface",
        ),
        (
            format!("{NODE} --listen 10.2.0.0/16"),
            4,
            "no address in 10.2.0.0/16",
        ),
        (format!("{SCHEDULER} --listen ib0:7001"), 4, "--listen"),
        (format!("{SCHEDULER} --http ib0:9470"), 4, "--http"),
        (
            format!("{NODE} --listen 10.1.0.1:70000"),
            2,
            "expected an IP address",
        ),
        (
            format!("{NODE} --listen 0.0.0.0 --advertise fd00:1::1"),
            2,
            "only IPv4",
        ),
        (
            format!("{NODE} --location site//rack"),
            2,
            "invalid location",
        ),
        (
            format!("{PUBLISHER} get ocean@v1 -o output --advertise ib0"),
            2,
            "ib0",
        ),
    ] {
        site.server
            .cep(&command)
            .expect_failure(status, &[fragment]);
    }
}

#[test]
fn worker_takes_a_free_port_if_the_inherited_one_is_in_use() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 10_000));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    for name in ["CEP_LISTEN", "CEP_ADVERTISE"] {
        let command = cluster.cep(&format!("get ocean@v1 --output {name}"));
        command.with_variable(name, &address).expect_success();
    }
    cluster
        .cep(&format!("get ocean@v1 --output output --listen {address}"))
        .expect_failure(1, &["cannot listen on", &address]);
}

#[test]
fn systemd_units_never_stop_restarting() {
    for unit in [
        include_str!("../../../../deploy/cep-node.service"),
        include_str!("../../../../deploy/cep-scheduler.service"),
    ] {
        // systemd ignores the key in any other section.
        let (unit_section, service_section) = unit.split_once("[Service]").unwrap();
        assert!(unit_section.contains("\nStartLimitIntervalSec=0\n"));
        assert!(service_section.contains("\nRestart=on-failure\n"));
    }
}

#[test]
fn every_leader_learns_the_locations_of_nodes_and_workers() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 10_000_000));
    let node =
        cluster.cep("node --config cluster/node.toml --data node --name a --location site/1");
    let _node = node.spawn();
    let worker = cluster.cep("get ocean@v1 --output output --download-limit 50kB");
    let _worker = worker.with_variable("CEP_LOCATION", "site/2").spawn();
    let wait_for_locations = || {
        wait_until("the locations in the status", || {
            let status = cluster.get_status();
            let locations = [
                &status["nodes"][0],
                &status["nodes"][1],
                &status["oldest_requests"][0],
            ];
            locations.map(|row| row["location"].as_str()) == ["site/1", "", "site/2"].map(Some)
        });
    };
    wait_for_locations();
    cluster.kill(&cluster.find_leader());
    wait_for_locations();
    let requests = cluster
        .cep("requests --json")
        .expect_success()
        .parse_last_line();
    assert_eq!(requests[0]["location"], "site/2");
}
