//! The model of every resource that assignments share.

use cep_messages::share::{Owner, Share};
use smallvec::SmallVec;

/// The price of a saturated link. It equals the budget of an idle receiver, so that bytes which could
/// avoid the link use only capacity that would stay idle.
pub const MAX_PRICE: f64 = 4.0;

#[derive(Clone, Debug)]
pub struct Link {
    pub bytes_per_s: f64,
    /// The bytes that are assigned to the link and not reported complete.
    backlog_bytes: u64,
    /// The cost, in rounds, of sending bytes over the link that could avoid it.
    pub price: f64,
    /// The least price of a holder's bytes that a relay has.
    pub duplicate_price: f64,
    /// The positive parts of `backlog_bytes`, in the order of their shares.
    backlogs: SmallVec<[(Share, u64); 1]>,
    /// The sum of the weights of the owners in `backlogs`.
    total_weight: u32,
}

impl Link {
    pub fn new(bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            backlog_bytes: 0,
            price: 0.0,
            duplicate_price: 0.0,
            backlogs: SmallVec::new(),
            total_weight: 0,
        }
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    /// Returns the time in which the link drains the backlogs of all shares.
    pub fn get_total_backlog_s(&self) -> f64 {
        self.backlog_bytes as f64 / self.bytes_per_s
    }

    /// Returns the time in which a fair queue drains the backlog of `share`.
    pub fn get_backlog_s(&self, share: Share) -> f64 {
        self.get_delay_s(share, 0.0)
    }

    /// Returns the time by which the backlogs delay the last of `new_bytes` further bytes of `share`.
    /// Those wait for all backlogs that are not much longer than their own, and pass the others.
    pub fn get_delay_s(&self, share: Share, new_bytes: f64) -> f64 {
        let byte_count = (self.find_backlog(share)).map_or(0, |index| self.backlogs[index].1);
        if byte_count == self.backlog_bytes {
            return self.get_total_backlog_s();
        }
        let fair_s = (byte_count as f64 + new_bytes) / self.get_fair_rate(share);
        (fair_s - new_bytes / self.bytes_per_s).min(self.get_total_backlog_s())
    }

    /// Returns the rate that `share` gets while all others keep their backlogs.
    pub fn get_fair_rate(&self, share: Share) -> f64 {
        let owned = self.get_backlogs(share.owner);
        let is_new = owned.binary_search_by_key(&share, |it| it.0).is_err();
        let job_count = owned.len() + usize::from(is_new);
        let total_weight =
            self.total_weight + u32::from(share.owner.weight.get()) * u32::from(owned.is_empty());
        let weight = f64::from(share.owner.weight.get());
        self.bytes_per_s * weight / f64::from(total_weight) / job_count as f64
    }

    /// Iterates over the shares that have a backlog.
    pub fn iter_shares(&self) -> impl Iterator<Item = Share> {
        self.backlogs.iter().map(|&(share, _)| share)
    }

    pub fn add_backlog(&mut self, share: Share, byte_count: u64) {
        self.backlog_bytes += byte_count;
        match self.find_backlog(share) {
            Ok(index) => self.backlogs[index].1 += byte_count,
            Err(_) if byte_count == 0 => {}
            Err(index) => {
                self.total_weight += self.get_missing_weight(share.owner);
                self.backlogs.insert(index, (share, byte_count));
            }
        }
    }

    pub fn remove_backlog(&mut self, share: Share, byte_count: u64) {
        self.backlog_bytes -= byte_count;
        if let Ok(index) = self.find_backlog(share) {
            self.backlogs[index].1 -= byte_count;
            if self.backlogs[index].1 == 0 {
                self.backlogs.remove(index);
                self.total_weight -= self.get_missing_weight(share.owner);
            }
        }
    }

    fn find_backlog(&self, share: Share) -> Result<usize, usize> {
        (self.backlogs).binary_search_by_key(&share, |&(share, _)| share)
    }

    fn get_backlogs(&self, owner: Owner) -> &[(Share, u64)] {
        let end = (self.backlogs).partition_point(|(share, _)| share.owner <= owner);
        let start = self.backlogs[..end].partition_point(|(share, _)| share.owner < owner);
        &self.backlogs[start..end]
    }

    /// Returns the weight of `owner` if it has no backlog, and otherwise 0.
    fn get_missing_weight(&self, owner: Owner) -> u32 {
        u32::from(owner.weight.get()) * u32::from(self.get_backlogs(owner).is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_of_a_share_drains_at_its_fair_rate() {
        let shares = [("a", 1, "x"), ("a", 1, "y"), ("b", 3, "x"), ("c", 1, "x")];
        let shares = shares.map(|(owner, weight, job)| {
            let owner = Owner::new(owner, weight.try_into().unwrap());
            Share::new(owner, &job.parse().unwrap())
        });
        let mut link = Link::new(8.0);
        for (share, byte_count) in shares.into_iter().zip([782, 6, 12]) {
            link.add_backlog(share, byte_count);
        }
        let list_backlogs = |link: &Link| shares.map(|share| link.get_backlog_s(share));
        assert_eq!(list_backlogs(&link), [100.0, 6.0, 2.0, 0.0]);
        let delays = [4.0, 1000.0].map(|new_bytes| link.get_delay_s(shares[3], new_bytes));
        assert_eq!(delays, [2.0, 100.0]);
        link.remove_backlog(shares[2], 12);
        assert_eq!(list_backlogs(&link), [98.5, 1.5, 0.0, 0.0]);
    }
}
