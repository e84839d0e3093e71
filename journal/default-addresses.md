# Default addresses

## Problem

A peer advertised the local address of its connection to the leader. That failed in three ways, each
with a node that showed as alive:

- Debian resolves a host's own name to 127.0.1.1, so a node beside the leader advertised 127.0.0.1.
- With a dual-stack name the connection used IPv6, while the node listened on IPv4.
- Addresses were tried one after the other, so one that dropped packets used up the whole timeout.

## Options

| Option | Outcome |
|---|---|
| The leader records the source address that it sees | Not built: it sees the same loopback address |
| A worker replaces a loopback address with the leader's | Not built: wrong after a failover, and the catalog hands addresses out without their origin |
| Advertise every address, and let workers race them | Not built: it changes the stored node record, and the planner identifies a host by one address |
| Refuse to start without `--advertise` | Not built: a default deployment should work |
| Fall back to the route to another scheduler, then to the default route's interface | Chosen. It can pick the wrong network on a host with one scheduler and several interfaces; `--advertise` then names the interface |

Listening on both families fixes only half of the second case: a worker without IPv6, as in most
containers, cannot reach an advertised IPv6 address. Connections therefore try IPv4 first, unlike
RFC 8305. A site whose IPv4 drops packets pays 250 ms per connection to a scheduler.

A scheduler resolved its own name only to choose the family of its wildcard address. Listening on both
removed that lookup, and with it the exit when the name did not resolve yet. No retry loop was needed.
