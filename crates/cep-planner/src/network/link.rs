//! The model of every resource that assignments share.

/// The price of a saturated link. It equals the budget of an idle receiver, so that bytes which could
/// avoid the link use only capacity that would stay idle.
pub const MAX_PRICE: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub bytes_per_s: f64,
    /// The bytes that are assigned to the link and not reported complete.
    pub backlog_bytes: u64,
    /// The cost, in rounds, of sending bytes over the link that could avoid it.
    pub price: f64,
}

impl Link {
    pub fn new(bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            backlog_bytes: 0,
            price: 0.0,
        }
    }

    pub fn get_backlog_s(&self) -> f64 {
        self.backlog_bytes as f64 / self.bytes_per_s
    }
}
