"""Drops packets with nftables. Needs root."""

from harness.recorder import Host, run_shell


def drop_packets(prefix, *matches, hook="input"):
    """Drop the packets that satisfy any of the nftables `matches` in the namespace of `prefix`."""
    rules = "".join(f"nft add rule inet faults {hook} '{match}' drop;" for match in matches)
    chain = f"nft add chain inet faults {hook} '{{ type filter hook {hook} priority 0; }}';"
    run_shell(f"nft add table inet faults; {chain} {rules}", prefix)


def restore_packets(prefix):
    run_shell("nft add table inet faults; nft delete table inet faults", prefix)


def set_input_rules(host, *rules):
    """Replace the nftables input rules of `host` with `rules`."""
    chain = "type filter hook input priority 0; " + "".join(f"{rule}; " for rule in rules)
    run_shell(f"nft 'flush ruleset; table ip faults {{ chain input {{ {chain}}}; }}'", host.prefix)


def partition_hosts(site: list[Host], other_site: list[Host]) -> None:
    for hosts, others in ((site, other_site), (other_site, site)):
        for host in hosts:
            set_input_rules(host, *(f"ip saddr {other.address} drop" for other in others))
