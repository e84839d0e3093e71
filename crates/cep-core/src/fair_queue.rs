//! A queue that divides a resource between owners by their weights, then equally between the
//! jobs of each, and then between the two parts of a job. Within a part, the lowest key goes first.
//!
//! Each level is a start-time fair queue: the flow with the least service goes first, and a flow
//! that has been idle starts from the service of the others. No capacity is reserved.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use cep_messages::share::{DEFAULT_WEIGHT, JobId, Owner, Share, Weight};
use rustc_hash::FxHashMap;

/// The number of idle flows that a level remembers, beyond as many as it has active ones.
const MAX_IDLE_FLOW_COUNT: usize = 64;

/// The cost that a flow has received over its weight, with 16 fractional bits.
type Service = u128;

#[derive(Default)]
struct Flow<T> {
    service: Service,
    /// Whether `service` has ever exceeded the virtual time.
    is_established: bool,
    content: T,
}

struct Level<K, T> {
    flows: FxHashMap<K, Flow<T>>,
    /// The flows that have entries.
    active: BTreeSet<(Service, K)>,
    /// At least the highest service that a flow had before a charge.
    virtual_time: Service,
    /// How far behind `virtual_time` an idle flow may start: about two recent charges. A flow thus
    /// keeps its share across the gap between a response and its next request.
    credit: Service,
}

impl<K, T> Default for Level<K, T> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            active: BTreeSet::new(),
            virtual_time: 0,
            credit: 0,
        }
    }
}

impl<K: Copy + Ord + Hash, T: Default> Level<K, T> {
    /// Returns the content of the flow `key`, which the caller must make nonempty.
    fn activate_flow(&mut self, key: K) -> &mut T {
        if self.flows.len() > 2 * self.active.len() + MAX_IDLE_FLOW_COUNT {
            let active = &self.active;
            (self.flows).retain(|&key, flow| active.contains(&(flow.service, key)));
        }
        let flow = self.flows.entry(key).or_default();
        if !self.active.contains(&(flow.service, key)) {
            let min_service = self.virtual_time.saturating_sub(self.credit);
            flow.service = flow.service.max(min_service);
            self.active.insert((flow.service, key));
        }
        &mut flow.content
    }

    /// Applies `remove` to the content of the flow `key`. It returns its result, and whether the
    /// content is then empty.
    fn remove_from_flow<V>(
        &mut self,
        key: K,
        remove: impl FnOnce(&mut T) -> (Option<V>, bool),
    ) -> Option<V> {
        let flow = self.flows.get_mut(&key)?;
        let (value, is_empty) = remove(&mut flow.content);
        if is_empty {
            self.active.remove(&(flow.service, key));
        }
        value
    }

    fn charge_flow(&mut self, key: K, cost: u64, weight: Weight) -> Option<&mut T> {
        let flow = self.flows.get_mut(&key)?;
        let increment = (Service::from(cost) << 16) / Service::from(weight.get());
        flow.is_established |= flow.service > self.virtual_time;
        if !flow.is_established {
            // A sequence of flows that end within their credit would otherwise starve the others.
            self.virtual_time += increment / (self.active.len().max(1) as Service + 1);
        }
        self.virtual_time = self.virtual_time.max(flow.service);
        self.credit = (self.credit - self.credit / 16).max(2 * increment);
        if self.active.remove(&(flow.service, key)) {
            self.active.insert((flow.service + increment, key));
        }
        flow.service += increment;
        Some(&mut flow.content)
    }

    fn iter_active(&self) -> impl Iterator<Item = (K, &T)> {
        let keys = self.active.iter();
        keys.map(|&(_, key)| (key, &self.flows[&key].content))
    }
}

/// The entries of a job, by [`Share::is_short`].
type Parts<K, V> = Level<bool, BTreeMap<K, V>>;

/// Entries with a key of type `K` and a value of type `V`, each in one share.
pub struct FairQueue<K, V>(Level<Owner, Level<JobId, Parts<K, V>>>);

impl<K, V> Default for FairQueue<K, V> {
    fn default() -> Self {
        Self(Level::default())
    }
}

impl<K: Ord, V> FairQueue<K, V> {
    pub fn is_empty(&self) -> bool {
        self.0.active.is_empty()
    }

    pub fn insert(&mut self, share: Share, key: K, value: V) {
        let jobs = self.0.activate_flow(share.owner);
        let parts = jobs.activate_flow(share.job);
        parts.activate_flow(share.is_short).insert(key, value);
    }

    pub fn remove(&mut self, share: Share, key: &K) -> Option<V> {
        self.0.remove_from_flow(share.owner, |jobs| {
            let value = jobs.remove_from_flow(share.job, |parts| {
                let value = parts.remove_from_flow(share.is_short, |entries| {
                    (entries.remove(key), entries.is_empty())
                });
                (value, parts.active.is_empty())
            });
            (value, jobs.active.is_empty())
        })
    }

    /// Records that an entry of `share` has used `cost` of the resource, in any constant unit.
    pub fn record_cost(&mut self, share: Share, cost: u64) {
        let cost = cost.saturating_mul(share.owner.get_cost_factor());
        if let Some(jobs) = self.0.charge_flow(share.owner, cost, share.owner.weight)
            && let Some(parts) = jobs.charge_flow(share.job, cost, DEFAULT_WEIGHT)
        {
            parts.charge_flow(share.is_short, cost, DEFAULT_WEIGHT);
        }
    }

    /// Returns the entry that is served next.
    pub fn get_first(&self) -> Option<(Share, &K, &V)> {
        self.iter_heads().next()
    }

    /// Iterates over the first entry of each share, from the one that is served next.
    pub fn iter_heads(&self) -> impl Iterator<Item = (Share, &K, &V)> {
        self.0.iter_active().flat_map(|(owner, jobs)| {
            jobs.iter_active().flat_map(move |(job, parts)| {
                parts.iter_active().filter_map(move |(is_short, entries)| {
                    let (key, value) = entries.first_key_value()?;
                    Some((
                        Share {
                            owner,
                            job,
                            is_short,
                        },
                        key,
                        value,
                    ))
                })
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_share(owner: &str, weight: u16, job: &str) -> Share {
        let owner = Owner::new(owner, weight.try_into().unwrap());
        Share::new(owner, &job.parse().unwrap())
    }

    /// Serves `total_cost` to flows that each have a share and entries of one cost, and returns the
    /// percentage of each.
    fn measure_percentages<const N: usize>(
        queue: &mut FairQueue<usize, ()>,
        flows: [(Share, u64); N],
        total_cost: u64,
    ) -> [u64; N] {
        let mut costs = [0; N];
        for (index, &(share, _)) in flows.iter().enumerate() {
            queue.insert(share, index, ());
        }
        while costs.iter().sum::<u64>() < total_cost {
            let (share, &index, ()) = queue.get_first().unwrap();
            queue.remove(share, &index).unwrap();
            queue.record_cost(share, flows[index].1);
            costs[index] += flows[index].1;
            queue.insert(share, index, ());
        }
        costs.map(|cost| (100 * cost + total_cost / 2) / total_cost)
    }

    #[test]
    fn owners_share_by_weight_and_their_jobs_equally_whatever_the_sizes_of_entries() {
        let flows = [
            (create_share("a", 1, "x"), 1000),
            (create_share("a", 1, "y"), 7),
            (create_share("b", 1, "x"), 300),
            (create_share("c", 3, ""), 50),
            (create_share("c", 3, "").select_part(true), 20),
        ];
        let percentages = measure_percentages(&mut FairQueue::default(), flows, 1_000_000);
        assert_eq!(percentages, [10, 10, 20, 30, 30]);
    }

    #[test]
    fn use_of_an_idle_resource_leaves_no_debt_and_idleness_earns_no_credit() {
        let [early, late] = ["a", "b"].map(|owner| (create_share(owner, 1, ""), 100));
        let mut queue = FairQueue::default();
        assert_eq!(measure_percentages(&mut queue, [early], 1_000_000), [100]);
        let percentages = measure_percentages(&mut queue, [early, late], 100_000);
        assert_eq!(percentages, [50, 50]);
    }

    #[test]
    fn new_share_goes_first_and_a_share_is_in_the_order_of_its_keys() {
        let [old, new] = ["x", "y"].map(|job| create_share("a", 1, job));
        let mut queue = FairQueue::default();
        measure_percentages(&mut queue, [(old, 100)], 1000);
        for key in [9, 5, 7] {
            queue.insert(new, key, ());
        }
        let heads = queue.iter_heads().map(|(share, &key, ())| (share, key));
        assert_eq!(Vec::from_iter(heads), [(new, 5), (old, 0)]);
    }

    #[test]
    fn sequence_of_new_jobs_does_not_starve_an_old_one() {
        const CLIENT_COUNT: usize = 9;
        let mut queue = FairQueue::default();
        let mut shares = (0..).map(|index: u32| create_share("a", 1, &index.to_string()));
        for client in 0..=CLIENT_COUNT {
            queue.insert(shares.next().unwrap(), client, ());
        }
        let mut old_count = 0;
        for _ in 0..10_000 {
            let (share, &client, ()) = queue.get_first().unwrap();
            queue.remove(share, &client).unwrap();
            queue.record_cost(share, 100);
            // Client 0 keeps its job, and each entry of the others has a new one.
            old_count += usize::from(client == 0);
            let next_share = shares.next().filter(|_| client != 0).unwrap_or(share);
            queue.insert(next_share, client, ());
        }
        assert!((900..=1100).contains(&old_count), "{old_count}");
    }

    #[test]
    fn ended_jobs_are_forgotten() {
        let mut queue = FairQueue::default();
        for index in 0..10_000 {
            let share = create_share("a", 1, &index.to_string());
            queue.insert(share, 0, ());
            queue.remove(share, &0).unwrap();
            queue.record_cost(share, 1);
        }
        assert!(queue.is_empty());
        let job_counts = (queue.0.flows.values()).map(|owner| owner.content.flows.len());
        assert!(job_counts.sum::<usize>() <= MAX_IDLE_FLOW_COUNT + 1);
    }
}
