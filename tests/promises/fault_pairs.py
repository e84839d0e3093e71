"""Injects pairs of ordinary faults. The second follows the start or the end of the first."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

from deployment import CLIENT_HOSTS, NODES, Deployment
from records import Fault

Action = Literal["kill", "terminate", "pause", "isolate"]
PROCESS_ACTIONS: list[Action] = ["kill", "kill", "terminate", "pause", "pause"]
HOST_ACTIONS: list[Action] = ["isolate", "pause"]
# Below a session lease; up to a holder lease; and beyond the 30 s of a report.
DURATION_RANGES_S = [(0.2, 5), (0.2, 5), (6, 19), (21, 38)]
ROLE_WEIGHTS = {"node": 8, "leader": 4, "scheduler": 1, "host": 2}


def choose_fault(deployment: Deployment, rng: random.Random) -> tuple[str, Action, float]:
    """Returns the target, the action and the duration in seconds."""
    role = rng.choices(list(ROLE_WEIGHTS), list(ROLE_WEIGHTS.values()))[0]
    action: Action = rng.choice([*PROCESS_ACTIONS, "isolate", "isolate"])
    targets = {"node": NODES, "host": list(CLIENT_HOSTS)}
    target = rng.choice(targets.get(role, deployment.schedulers))
    if role == "leader":
        target = deployment.cluster.get_leader() or target
    duration_s = rng.uniform(*rng.choice(DURATION_RANGES_S))
    return target, rng.choice(HOST_ACTIONS) if role == "host" else action, duration_s


def run_fault(deployment: Deployment, target: str, action: Action, duration_s: float) -> None:
    fault = Fault(target, action, time.monotonic(), 0)
    deployment.inject_fault(fault)
    deployment.has_ended.wait(duration_s)
    deployment.undo_fault(fault)


def run_fault_pairs(deployment: Deployment, rng: random.Random) -> None:
    with ThreadPoolExecutor(1) as executor:
        while not deployment.has_ended.wait(rng.uniform(0.5, 4)):
            target, action, duration_s = choose_fault(deployment, rng)
            first_fault = executor.submit(run_fault, deployment, target, action, duration_s)
            delays_s = [
                rng.uniform(0, 2),
                rng.uniform(0, duration_s),
                duration_s + rng.uniform(-2, 2),
            ]
            deployment.has_ended.wait(max(0, rng.choice(delays_s)))
            second_target, action, duration_s = choose_fault(deployment, rng)
            if second_target == target:
                first_fault.result()
                deployment.has_ended.wait(rng.uniform(0.1, 2))
            run_fault(deployment, second_target, action, duration_s)
            first_fault.result()


def run_agent_faults(deployment: Deployment, rng: random.Random) -> None:
    """These overlap with the pairs, since they excuse no failure."""
    while not deployment.has_ended.wait(rng.uniform(2, 40)):
        run_fault(deployment, "agent", rng.choice(PROCESS_ACTIONS), rng.uniform(0.1, 8))
