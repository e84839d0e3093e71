# Prometheus alerting rules. See docs/deployment.md.
groups:
  - name: cep
    rules:
      - alert: CepNoLeader
        expr: absent(cep_is_leader == 1)
        for: 1m
        annotations:
          summary: No scheduler leads, so new requests fail with status 4.
      - alert: CepReplicaUnreachable
        expr: min by (replica) (cep_replica_reachable) == 0
        for: 2m
        annotations:
          summary: "Scheduler {{ $labels.replica }} is stopped or cut off from another one."
      - alert: CepReplicaRecovering
        expr: cep_is_recovering == 1
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} cannot vote. `cep status` names the replica that it waits for."
      - alert: CepNodeDead
        expr: max by (node, id) (cep_node_alive) == 0
        for: 5m
        annotations:
          summary: "Node {{ $labels.node }} is silent."
      - alert: CepUnavailableBytes
        expr: cep_unavailable_bytes > 0
        for: 1m
        annotations:
          summary: "Part of {{ $labels.version }} has no live holder."
      - alert: CepBelowTarget
        expr: cep_below_target_bytes > 0
        for: 1h
        annotations:
          summary: "Part of {{ $labels.version }} has fewer copies than its target, and repair has not restored them."
      - alert: CepRepairSuspended
        expr: cep_repair_suspended_nodes > 0
        for: 10m
        annotations:
          summary: Too many nodes have failed together for automatic repair. Start them, or run `cep forget-node`.
      - alert: CepVolatileBytes
        expr: cep_volatile_bytes > 0
        for: 1m
        annotations:
          summary: "Part of {{ $labels.version }} is only in memory, and a reboot loses it."
      - alert: CepChecksumFailures
        expr: increase(cep_checksum_failures_total[10m]) > 0
        annotations:
          summary: A source sent corrupt bytes, which the receiver discarded.
